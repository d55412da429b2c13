# A spare's old index outranked the job's after a rename

**Found by** the data tester, a model. The recovery failed on a file name of the previous launch.

**Cause.** The compared digest omitted names and sizes.

**Fix.** The launch's file list: see [early_recovery_adds_new_file](early_recovery_adds_new_file.md). It has a digest of
both.

**Test.** `tests/unit/data/test_launch_lists.py`: `test_cache_of_an_earlier_launch_does_not_outrank_the_list`. The
script holds.

**Cost.** None beyond that fix's.
