# A failed job's archive kept the history that had been rolled back

**Found by** the tester of [an archive fix](other_archive_forgets_rollback.md), a model. After a rollback, a launch committed during an outage of
the store and failed. The next launch failed before its first commit, and left the archive unchanged without a warning.

**Cause.** That fix let only a commit of the current launch end the deferral.

**Fix.** The record notes, in `confirmed_urls`, that a launch with this URL has committed since the rollback.

**Test.** `test_commit_of_an_earlier_launch_with_the_url_ends_the_deferral`. The tester's script holds.
