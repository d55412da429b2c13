# A hashed wrapper fingerprint hid the job's index

**Found by** the data tester, a model. A recovery listed an added file, and failed.

**Cause.** The index was recognized by a substring of the fingerprint.

**Fix.** The launch's file list: see [early_recovery_adds_new_file](early_recovery_adds_new_file.md). It does not depend
on any fingerprint.

**Test.** `tests/cluster/acceptance/test_launch_file_lists.py`. The script holds.

**Cost.** None beyond that fix's.
