# `--from-archive A --archive A` took the archive of a job that still ran

- **Found by** a tester, a model, as the rest of [debug_run_takes_over_archive](debug_run_takes_over_archive.md).
- **Symptom.** The running job's later copies were refused, and its checkpoints were pruned.
- **Cause.** The archive of a running job looked like that of a lost one.
- **Fix.** A [heartbeat in the archive](../archive-heartbeat.md), which has the costs.
- **Test.** `test_import_into_the_archive_of_a_running_job_is_refused` and `test_copy_does_not_take_the_archive_of_a_job_that_runs` in `tests/cluster/tools/test_archive_owner.py`.
