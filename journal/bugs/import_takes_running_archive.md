# `--from-archive A --archive A` took the archive of a job that still ran

- **Found by** a tester, a model, as the rest of [debug_run_takes_over_archive](debug_run_takes_over_archive.md).
- **Symptom.** The running job's later copies were refused, and its checkpoints were pruned.
- **Cause.** The archive of a running job looked like that of a lost one.
- **Fix.** A [heartbeat in the archive](../archive-heartbeat.md), which has the costs.
- **Test.** `test_import_into_the_archive_of_a_running_job_is_refused` and `test_copy_does_not_take_the_archive_of_a_job_that_runs` in `tests/cluster/tools/test_archive_owner.py`.

## A resume in its set-up

- **Cause.** An unaccepted launch may not change its archive, so it wrote no heartbeat, and a set-up can take an hour.
- **Fix.** After one failure timeout, the launchers of its voters rewrite `heartbeat.JOB.setup`. They delete it after the acceptance, or as they exit.
  A coordinator could not, because a refusal ends it. A launch without a quorum writes none, so the survivors of a lost job do not block its successor.
- **Tests.** `test_import_into_the_archive_of_a_resume_in_its_setup_is_refused`, which also compares the archive after a refusal, and `test_machines_show_their_setup_in_the_archive`.
- **Cost.** One listing and one write for each voter every 5 s of a set-up. SIGKILL, an outage or a bucket that forbids deletion leaves the 32 bytes, also after a refusal.
  A successor then watches them for 20 s, and the next copy deletes them.
- **Left, with no possible fix.** A job of 0.5.0, or one that cannot reach the store, writes nothing, so its archive equals that of a lost job, which must be continued.
  `test_copy_does_not_take_the_archive_of_a_job_without_a_heartbeat` is the expected failure.
