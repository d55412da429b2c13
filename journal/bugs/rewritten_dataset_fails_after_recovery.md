Status: open

# A job that rewrites its file only when it is out of date fails after a recovery

**Found by** a tester, a model. The job finishes without a fault. After one SIGKILL, its next rewrite ends it with `changed after it was indexed`.
No result is wrong. Earlier releases refuse any such rewrite; see [rewritten_dataset_keeps_old_index](rewritten_dataset_keeps_old_index.md).

**Cause.** The new process opens the file before it writes it, so `is_new_file` is false, and `record_index` fixes the content for the launch.

**Attempt.** `track_written_files` tracked every local file, whatever its age. The test still raised `DataError`, because the launch's list has the
content's digest. Without that digest, a launch would accept an outside edit of its data. Nothing stored says that the job wrote the file.

**Test.** `test_job_may_rewrite_a_file_that_it_has_opened_since_a_resume` is an expected failure.
