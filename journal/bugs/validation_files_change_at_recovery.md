# A recovery picked up changed validation files

**Found by** the data tester, a model. Validation totals changed after a recovery.

**Cause.** Only the dataset of `worker.steps` kept its index.

**Fix.** The launch's file list: see [early_recovery_adds_new_file](early_recovery_adds_new_file.md). Every file dataset
has one.

**Test.** `tests/cluster/acceptance/test_launch_file_lists.py`. The script holds.

**Cost.** None beyond that fix's.
