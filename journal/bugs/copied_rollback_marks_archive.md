# `rollback --join` on a copy of a job marked the original's archive

- **Found by** a tester of the fixes, a model.
- **Symptom.** `--from-archive` of the original was refused as rolled back. That refusal advised `--from-step`, whose own refusal advised omitting it.
- **Cause.** Only `--dir` showed the command that the directory was a copy.
- **Fix.** Each node reports it, and a majority of the storage nodes decides. The archive's record must also be an ancestor of the job's. Only a launch with a target and
  `--archive` that is not refused makes a copy the owner. Both refusals now say that a step after a rollback needs another `--archive`.
- **Test.** `test_only_a_rollback_of_the_original_machines_marks_the_archive` in `tests/cluster/tools/test_archive_owner.py`, and `test_import_of_a_discarded_step_needs_from_step`.
- **Cost.** A job whose directories were moved with `cp` or `rsync` counts as a copy until it runs again. Its `rollback` says so, and marks nothing.
- **Left.** A block-level clone keeps the inode, so it equals a disk that has moved.
