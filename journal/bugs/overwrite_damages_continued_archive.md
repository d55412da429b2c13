# `archive --overwrite` destroyed an archive that a job had continued meanwhile

**Found by** the tester of the archive fixes, a model. During the command's copy, a job started with that URL as `--from-archive` and `--archive`.
Both exited 0, and the job's record named deleted objects. No release has it.

**Cause.** [An earlier fix](concurrent_overwrites_destroy_archive.md) compared only the file `record`, and looked for a job's files only at the start.

**Fix.** The command looks for them again before its record and before its deletions. A job writes its writer file before it reuses an object.

**Test.** `test_overwrite_keeps_the_objects_of_an_archive_that_a_job_has_continued`.

**Cost.** Two more listings.
