Status: open

# A job that 0.1.0 created from an archive cannot continue that archive

**Found by** a tester, a model. With `--archive` and the URL of its import, the upgraded job exits 1: that is `the archive of another job`.
A run of 0.1.0 has confirmed it. Nothing is lost.

**Cause.** 0.1.0 stored the URL, but not which job and checkpoint it had imported.

**Why it is open.** Once the job has retired that checkpoint, nothing tells its source from another job's archive that has since replaced it.
To accept the URL would hide that job's backup, and add to its output. No fix was written.

**Test.** `test_job_that_release_0_1_0_imported_may_continue_its_archive` is expected to fail.
