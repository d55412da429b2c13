# A copy of a running job took its archive

- **Found by** a developer, a model, as a gap of [the heartbeat](../archive-heartbeat.md).
- **Symptom.** A copy of the run directories was started with the original's `--archive`. If it published first, the original's copies were refused.
- **Cause.** The copy has the job's id, and its version vector descends from the archive's. Only a job with another id read the heartbeat.
- **Fix.** The heartbeat names its launch by the first generation and the leader's launcher. A launch that finds the unexpired heartbeat of another one does not replace it,
  and its copy is refused if that file is renewed. The version vector alone was rejected by reading: an original without a commit since the copy looks like an ancestor.
- **Tests.** `test_copy_of_a_running_job_does_not_take_its_archive` and the two after it in `tests/cluster/tools/test_archive_owner.py`.
- **Cost.** A resume within 20 s of a crash delays its first archive copy for the rest of that time. The file grows from 24 to 32 bytes, and `OpenCopy` has one more field.

## Skewed clocks

- **Cause.** The heartbeat's age decides its expiry, so a skew of 15 s hides the original.
- **Tried.** The copy and the leader each watched the file for its timeout, and compared no clocks ([the patch](../experiments/clockless_heartbeat.patch)).
  It was undone, because it [lost the last copy](last_copy_waits_after_crash.md) of ordinary resumes.
- **Open.** `test_copy_does_not_take_the_archive_of_a_job_with_a_skewed_clock` is the expected failure.

## A copy of a stopped job

- **Cause.** Nothing in the archive tells a copy from a move. But after a copy, the original still exists.
- **Fix.** `launch.json` lists the path and inode of its directory and of its originals. A launcher looks for those, and reports whether one holds the same job and has written
  this `--archive`. The leader refuses the launch if most storage nodes report that, so a single machine may still move to another disk. A local run of 0.5.0 has its path in `token_file`.
- **Tests.** `test_copy_takes_the_archive_only_once_its_stopped_original_is_gone` and `test_only_a_minority_of_copied_machines_continues_the_archive`.
- **Cost.** To move a job by a copy, the operator must rename or delete the originals. `NodeInfo` has one more field.
- **Left, with no possible fix.** A copy on machines that do not see the original has the same files and archive as a job whose original was deleted, and that job must continue its archive.
  `test_copy_on_another_machine_does_not_take_the_archive_of_a_stopped_job` is the expected failure.
