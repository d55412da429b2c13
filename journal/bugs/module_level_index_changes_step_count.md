# Module-level code counted an added shard

**Found by** the data tester, a model. `count_steps` changed in a recovery.

**Cause.** A standby listed the files alone while it imported the job, and nothing compared the result.

**Fix.** The launch's file list: see [early_recovery_adds_new_file](early_recovery_adds_new_file.md). An import uses it
if it exists. Otherwise the ranks compare and record what they found before the function runs, and a process that found
other files fails with `DataError` and is replaced.

**Test.** `tests/cluster/acceptance/test_launch_file_lists.py`. The script holds.

**Cost.** A few collectives at the start of a launch with module-level datasets.
