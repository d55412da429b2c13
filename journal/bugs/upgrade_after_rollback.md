# After a rollback by 0.3.0, a refused launch deleted the archived milestones

**Found by** the tester of the operator's tools, a model. It is [an earlier bug](rollback_deletes_archived_milestones.md), across an upgrade.

**Cause.** The copy was deferred only if `published_sequence` was set. Format version 3 lacks that field.

**Fix.** The deferral uses the time of the archived checkpoint, which all versions keep through a rollback. Setting `published_sequence` in the
migration was rejected: 0.3.0 keeps that time when the URL changes, so a new, empty archive would be refused. [A later fix](upgrade_after_rollback_accepts_absent_mount.md) accepts that cost.

**Test.** `test_rollback_in_format_version_3_defers_the_copy_until_a_commit`. The tester's script, which runs 0.3.0, holds.
