Status: fixed, except where the deletion leaves an empty directory, or the last launch used the archive. No release had it.

# Each rollback exited 75 once the job's archive was deleted

- **Found by** the archive's tester, a model, on real processes.
- **Symptom.** A job's archive was deleted, and the job ran on without one. Each `rollback` then exited 75 and advised repeating it. 0.5.0 exits 0.
- **Cause.** [The exit code for an unreachable store](import_resumes_discarded_history.md#an-unreachable-store) also applied to a listing without a record, because an absent mount looks the same.
- **Fix.** If the listing succeeds and has no record, the command warns and exits 0. A local path must also show that its file system is present: the directory has entries, or it is missing and its parent, other than `/`, has entries.
  With a real mount, the command exited 75 while it was absent, wrote the note once it was back, and exited 0 after the deletion.
- **Tests.** `test_rollback_succeeds_if_the_archive_was_deleted` and `test_only_an_empty_or_missing_parent_may_be_unmounted`.
- **Cost.** An archive that was renamed, a mount point that has files of its own or was removed, and another endpoint without that bucket all give only the warning.
  That [gave a wrong history](rollback_accepts_absent_mount.md), so the rule now applies only after a launch without that archive.
- **Left.** An empty directory looks like a mount point, so its case of the first test is an expected failure. Telling them apart needs the file system's identity in the record, which was not tried.
