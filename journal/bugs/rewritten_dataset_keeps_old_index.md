Status: fixed

# A file that a step wrote again could not be opened as a new dataset

**Found by** the client tester, a model. A job without any fault failed with `DataError: ... its size changed`. Release 0.3.0 has it too.

**Cause.** A process kept each index for its lifetime, also that of files which the job had written. Only a recovery scanned them again.

**Fix.** If a dataset has a file that is newer than the process, the process notes the size and `st_ctime` of its local copies. If one differs when
the dataset is next opened, the rank obtains the index as it would in a recovery, so both give the same records. The launch's file list still fixes
the names, and the content of a dataset with an older file.

**Tests.** `test_rewritten_files_give_the_same_index_with_and_without_a_recovery`, and `test_dataset_with_an_older_file_keeps_its_index_after_a_write`
for what must not change. A job of two ranks that rewrote a file in each of 200 steps gave the same output with and without a kill.

**Cost.** Opening such a dataset takes one `stat` for each file.

**Second fix.** A write of the same size within the resolution of the timestamps was not detected. The opening of a file that has just been written
now returns only once the next write would get another timestamp. **Test.** `test_job_may_write_a_file_again_within_the_timestamp_resolution`.
**Cost.** Up to 11 ms for such an opening, or 1 s where timestamps have whole seconds. A file server whose clock is behind defeats it.
