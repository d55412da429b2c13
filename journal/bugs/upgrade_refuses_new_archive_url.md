Status: closed as a refusal

# After the upgrade, an archive URL that never got a copy is refused

**Found by** the tester of [an archive fix](upgrade_after_rollback_accepts_absent_mount.md), a model. Release 0.3.0 had rolled a job back, finished
it, and then failed to copy it to a new URL. The upgraded job exits 75, because that URL "lacks the last copy". Nothing is lost.

**Cause.** That fix takes a rollback and the time of an archived checkpoint as proof of a copy, and 0.3.0 keeps the time when the URL changes.

**Partial fix in 0.4.0.** If that time is of a retained checkpoint beyond the rollback's target, the copy followed the rollback, so the URL has changed since
and needs no earlier copy. That covers a job that was archived at its end. It has no cost.

**Why no rule is exact.** Otherwise, the record of format version 3 is the same as that of a job whose unchanged URL is an absent mount, and so is the
empty directory. 0.3.0's `update_record` was run on both histories, and gave the same bytes, so no rule can tell them apart.
Without the refusal, that job loses milestones, which is worse.

**Remedy.** The message advises another `--archive`. The code is unchanged.

**Test.** `test_new_url_after_an_unarchived_rollback_in_format_version_3_needs_another_url`, and
`test_job_whose_archive_is_refused_finishes_with_another_url`, which follows that advice with a stored run.
