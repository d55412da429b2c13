# After a rollback, a launch that failed early left the archive stale

**Found by** the tester of the archive fixes, a model, as a regression of the fix in rollback_deletes_archived_milestones.md.
The archive held step 10. The job was rolled back from step 120 to 110, and failed before its next commit. The archive stayed
at step 10, and no error said so.

**Cause.** The copy was deferred after every rollback, also if the archive had nothing after the rollback's step.

**Fix.** A rollback clears `archive.step`, which defers the copy, only if the archive is ahead.

**Test.** `tests/unit/coordinator/test_rollback_archive_state.py`.

**Cost.** None.
