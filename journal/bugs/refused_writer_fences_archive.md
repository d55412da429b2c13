# A refused copy fenced the archive's own job

**Found by** the archive tester, a model, by reading. A writer file stayed if its deletion failed, or if two new jobs opened
an empty URL at once.

**Cause.** A copy wrote that file before it checked the record, and withdrew it only during the opening.

**Fix.** It checks the record first, and also withdraws the file if its publication is refused.

**Test.** `tests/cluster/tools/test_archive_writers.py`: `test_refused_copy_leaves_no_writer_file_if_deletion_is_forbidden`
and `test_job_that_loses_the_race_for_an_empty_url_does_not_fence_the_other`. There is no script.

**Cost.** One more read of the record for each copy.
