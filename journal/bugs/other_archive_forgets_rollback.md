# After a rollback, a refused launch deleted the milestones of an archive whose URL had changed

**Found by** the tester of the operator's tools, a model. It is [an earlier bug](rollback_deletes_archived_milestones.md), after a launch with
another `--archive`, or after a move of the archive's directory.

**Cause.** The copy was deferred only if the record showed the archive to be ahead, and the record knows only the last URL.

**Fix.** Opening a copy reports whether it would delete a checkpoint for a rollback. If so, the copy is dropped and the record notes that, unless the
current launch has committed a step or finished. Deferring every copy to an unknown URL was rejected: it would leave a new archive
[without its last copy](rollback_skips_last_copy.md).

**Tests.** `test_refused_launch_applies_no_rollback_to_an_archive_at_another_url`, and `test_launch_without_a_commit_after_a_rollback_fills_a_new_archive`
as a guard. Both scripts hold, also with `--commit`.

**Cost.** The dropped copy leaves its writer file. A commit of 0.3.0 does not end the deferral. See also
[relaunch_leaves_rolled_back_archive.md](relaunch_leaves_rolled_back_archive.md).
