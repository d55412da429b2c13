# After a rollback by 0.3.0, milestones were released into an empty mount point

**Found by** the tester of the operator's tools, a model. It is [an earlier bug](absent_mount_loses_milestones.md), across an upgrade.

**Cause.** The migration set `published_sequence` only if `archive.step` was set, and a rollback by 0.3.0 clears that.

**Fix.** It is also set if the job has a rollback and the time of an archived checkpoint.

**Test.** `test_rollback_in_format_version_3_still_requires_the_last_copy`. The tester's script, which runs 0.3.0, holds.

**Cost.** If 0.3.0 has rolled a job back and recorded a new URL without completing a copy there, copies to that URL fail. The cluster keeps the
milestones, and the error advises another `--archive`.
