# A pattern read the uncommitted output of Spark

- **Found by** the author of an earlier fix, a model, by reading.
- **Symptom.** `out/*/*` and `out/**/*.parquet` read the files of failed tasks below `_temporary`, and so repeated records.
- **Cause.** Only a pattern's final wildcard skipped bookkeeping directories.
- **Fix.** Every wildcard skips `_temporary`. Other names that start with `_` may hold data, and stay. A job of 0.3.0 keeps
  its files, and logs them.
- **Test.** `test_wildcards_skip_the_uncommitted_output_of_spark` in `tests/unit/data/test_directories.py`.
  `tests/fixtures/test_stored_rules.py` resumes such a run of 0.3.0. There is no script.
- **Cost.** None.
