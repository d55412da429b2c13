Status: open

# A launch with another URL defers a rollback of the first archive again

**Found by** the tester of [an archive fix](relaunch_leaves_rolled_back_archive.md), a model. After a rollback, a launch committed during an outage of
its archive. The next had another URL. A third, with the first URL, failed before a commit and left the discarded history in that archive.

**Cause.** The record holds `confirmed_rollback` only for the last URL.

**Why it is open.** No fix was attempted. Keeping it for all URLs would [delete milestones](other_archive_forgets_rollback.md), so it needs an entry for each.

**Test.** `test_confirmed_rollback_outlasts_a_launch_with_another_url`, which is expected to fail.
