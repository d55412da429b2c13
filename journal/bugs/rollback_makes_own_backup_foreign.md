# A job's own backup counted as foreign after a rollback

**Found by** the operations tester, a model. The job ran without a copy, and exited 75.

**Cause.** A base that the rollback had emptied was taken for no record at all.

**Fix.** `_choose_epoch` tests for the record, not for its checkpoints.

**Test.** `tests/cluster/tools/test_archive_writers.py`: `test_job_continues_its_own_backup_after_a_rollback_behind_it`. The
script holds.

**Cost.** None.
