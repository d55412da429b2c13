Status: open in part. A dataset at a URL, or one of which the job writes only some files, must keep its bytes.

# A job that wrote a dataset again failed its recovery

**Found by** the archive tester and the tester of users' programs (`dataset_written_in_step_fails_recovery`), both models.
The job wrote a tar file before its loop, or a JSONL file with timestamps in each step, and the first recovery raised
`DataError`. Release 0.3.0 recovered.

**Cause.** The launch's file list fixed the content of every dataset, as
[validation_files_change_at_recovery](validation_files_change_at_recovery.md) needs.

**Fix.** If all files are newer than the worker's process when the launch first opens them, the job has written them, and
the list fixes only their names. Paths without a wildcard then need no list, so such a step waits for no record write. The
record keeps the newest 256 of the other such lists, which bounds its growth. Files that preceded the job are checked as
before.

**Test.** `test_job_may_write_its_files_again_with_other_bytes` in `tests/unit/data/test_launch_lists.py`, with an expected
failure after it, and `tests/unit/coordinator/test_file_list_records.py`. Both scripts hold.

**Cost.** A recovery lists such a dataset, and scans the files whose times have changed. If another program delivers a whole
validation set during the launch and later changes it, a recovery reads the new content, as in 0.3.0. A training set is
still compared by its fingerprint.

**Why the rest stays**, by reading. Exempting a new file beside older ones would also exempt the last shard of a producer
that is still appending, and so turn a refusal into a wrong result. For a URL, the exemption would rest on the store's clock.
