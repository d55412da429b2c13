# A launch with another URL defers a rollback of the first archive again

**Found by** the tester of [an archive fix](relaunch_leaves_rolled_back_archive.md), a model. After a rollback, a launch committed during an outage of
its archive. The next had another URL. A third, with the first URL, failed before a commit and left the discarded history in that archive.

**Cause.** The record held the confirmation of a rollback only for the last URL.

**Fix.** `confirmed_urls` lists each URL with which a launch has committed since the last rollback. One flag for all URLs would
[delete milestones](other_archive_forgets_rollback.md).

**Tests.** `test_confirmed_rollback_outlasts_a_launch_with_another_url`, and as guards `test_commit_with_another_url_confirms_no_rollback` and
`test_next_rollback_needs_its_own_confirmation`.

**Cost.** The record keeps those URLs until the next rollback.
