Status: open

# After the upgrade, an archive URL that never got a copy is refused

**Found by** the tester of [an archive fix](upgrade_after_rollback_accepts_absent_mount.md), a model. Release 0.3.0 had rolled a job back, finished
it, and then failed to copy it to a new URL. The upgraded job exits 75, because that URL "lacks the last copy". Nothing is lost.

**Cause.** That fix takes a rollback and the time of an archived checkpoint as proof of a copy, and 0.3.0 keeps the time when the URL changes.

**Why it stays.** Format version 3 does not say at which URL the copy is. Without the refusal, an absent mount loses milestones, which is worse.

**Test.** `test_new_url_after_an_archived_rollback_in_format_version_3_requires_no_copy`, which is expected to fail.
