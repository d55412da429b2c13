# A dataset that each step wrote failed the recovery

**Found by** the tester of users' programs, a model. The job wrote a JSONL file with timestamps in each step, and the first
recovery raised `DataError`. Release 0.3.0 recovered.

**Cause.** The launch's file list fixed the content of every dataset.

**Fix.** If all files are newer than the worker's process when the launch first opens them, the list fixes only their names.
[repacked_validation_set_fails_recovery](repacked_validation_set_fails_recovery.md) has the same cause, and describes the cost
and the remaining cases.

**Test.** `test_job_may_write_its_files_again_with_other_bytes` in `tests/unit/data/test_launch_lists.py`. The script holds.
