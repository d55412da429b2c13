# An earlier job's files on the spares failed a job that writes its own shards

- **Found by** the last tester, a model.
- **Symptom.** With 3 or more spares, the job ended with a `DataError` that asked for the same files on every machine.
- **Cause.** A spare's listing was taken for its copy of the dataset, but a spare has not run the job's function.
- **Fix.** The spares do not count if every file of the rank has changed since its process started. That includes files
  that another program copied in that time. If only some have changed, only the number of files is compared
  (`test_job_that_rewrites_one_shard_is_compared_by_its_file_count`).
- **Test.** `tests/unit/data/test_launch_lists.py::test_files_that_the_process_has_written_are_not_compared_with_a_spare`.
  The script passes, and so does that of `spares_files_not_compared`.
- **Cost.** At most one `lstat` for each file, and only if a spare has more; not measured.
