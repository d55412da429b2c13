# An early failure made a resume use the old file list

**Found by** the data tester, a model. Epoch 1 applied 1,000 of 1,500 records.

**Cause.** Any second generation trusted a cache that matched the checkpoint, even one of the previous launch.

**Fix.** The launch's file list: see [early_recovery_adds_new_file](early_recovery_adds_new_file.md). A new launch has
none, so it lists the files.

**Test.** `tests/unit/data/test_launch_lists.py`: `test_added_file_is_ignored_until_the_next_launch`,
`test_cache_of_an_earlier_launch_does_not_outrank_the_list`. The script holds.

**Cost.** None beyond that fix's.
