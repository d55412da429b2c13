# A launch with `--archive` warned that it had none

**Found by** the operator tester, a model. `run --from-archive A --archive A` that failed during its import printed
`the job runs without --archive`. Release 0.3.0 did not.

**Cause.** Until the ranks formed, `is_active` was derived from the options that the job had inherited from the archive.

**Fix.** [Inherited options cause no warning](archive_refusal_advises_same_command.md).

**Test.** `test_job_from_an_older_step_is_told_how_to_continue_its_archive`. The tester's script, with a damaged archive, passes.

**Cost.** During an import, `is_active` is true even without `--archive`.
