# An imported job that failed before its first commit left its archive `stopped`

**Found by** the tester of these fixes, a model. With a new URL, no archive was written.

**Cause.** [A fix](refused_import_rewrites_archive.md) took every such failure for a refusal, also after completed steps.

**Fix.** Only a failed replay check still counts as one. Other failures follow [the general rule](../accepted-launches.md).

**Test.** `test_failure_of_an_imported_job_before_its_first_commit_is_archived`.

**Cost.** None.
