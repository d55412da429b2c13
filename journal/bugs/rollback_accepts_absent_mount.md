Status: fixed for the archive of the job's last launch. 0.5.0 notes no rollback in an archive.

# A rollback exited 0 while the archive's file system was absent

- **Found by** the tester of the operator's tools, a model, on real processes with a real mount.
- **Symptom.** The mount was absent, and its mount point had an entry: the operator's own backup. `rollback` warned and exited 0, so it was not repeated. Once the mount was back, `--from-archive` resumed the discarded step.
- **Cause.** [The fix for a deleted archive](rollback_fails_without_archive.md) took a parent directory with entries as proof that the file system is present.
- **Fix.** The command also requires that the job's last launch ran without that archive, as in the case that that fix was for. The tester's script now holds.
- **Test.** `test_rollback_fails_if_the_archive_of_the_last_launch_is_missing`.
- **Cost.** If the archive of the last launch was really deleted, the job is rolled back and the command exits 75. 0.5.0 exits 0.
- **Left.** An archive that the job has stopped using, behind an absent mount whose mount point has entries, still gives only the warning. Undoing the earlier fix would close that,
  but each rollback of a job that has dropped and deleted its archive would then exit 75 for ever. `test_rollback_fails_if_an_unused_archive_is_behind_an_absent_mount` is the expected failure.
