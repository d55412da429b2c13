# `test_each_check_rejects_a_mutated_history` failed for some recorded histories

**Found by** CI. The mutation `ignore_local_set` was not rejected by `check_local_sets_used`.

**Cause.** The test was wrong. The mutation claims a local snapshot one step after the last restore, and dropped all commits. If
the last two restores lay on both sides of a milestone, as at steps 25 and 35, the check then took that milestone for pending,
which justifies the restore. Where the restores fall depends on timing.

**Fix.** The mutation now builds all three events that the check reads: a commit, the snapshot and the restore. The check is unchanged.

**Test.** The same one. With the restores set to steps 25 and 30, or 25 and 35, the old mutation passes the check and the new one fails it.
