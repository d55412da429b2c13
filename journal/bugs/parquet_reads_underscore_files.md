# A Parquet directory included files that pyarrow ignores

- **Found by** the tester of the client's known issues, a model.
- **Symptom.** A leftover `_tmp.parquet` doubled the rows.
- **Cause.** The underscore rule applied only to directory names.
- **Fix.** It applies to file names too, and to the directories that a wildcard matches.
- **Test.** `tests/unit/data/test_directories.py::test_parquet_directory_has_the_rows_that_pyarrow_reads[_a.parquet]`.
  The script passes.
- **Cost.** None.
