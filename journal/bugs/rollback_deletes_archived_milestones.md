# A refused launch deleted the archived milestones after a rollback

**Found by** the tester of known cluster faults, a model. The launch ran no step, and its last copy reduced the archive to
the rollback's step.

**Cause.** Any outcome caused a copy, and a copy applies the rollbacks.

**Fix.** After a rollback, no copy starts until the job commits a later step or finishes. `rollback` names the deleted
checkpoints, and says what the archive will lose and how to keep it.

**Test.** `tests/cluster/tools/test_background_archive.py`:
`test_rollback_changes_the_archive_only_once_the_job_commits_again`. The script holds.

**Cost.** The archive serves the discarded history until that commit, instead of until the launch.

**Regression.** See rollback_skips_last_copy.md.
