Status: closed as a refusal

# A job that 0.1.0 created from an archive cannot continue that archive

**Found by** a tester, a model. With `--archive` and the URL of its import, the upgraded job exits 1: that is `the archive of another job`.
A run of 0.1.0 has confirmed it. Nothing is lost.

**Cause.** 0.1.0 stored the URL, but not which job and checkpoint it had imported.

**Why no rule is exact.** Once the job has retired that checkpoint, nothing tells its source from another job's archive that has since replaced it.
To accept the URL would hide that job's backup, and add to its output. No fix was written.

**Remedy.** The message advises another `--archive`. The code is unchanged.

**Test.** `test_job_that_release_0_1_0_imported_is_told_to_use_another_archive`, and
`test_job_whose_archive_is_refused_finishes_with_another_url`, which follows that advice with a stored run.
