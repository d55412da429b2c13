# A Parquet directory lost files without the suffix `.parquet`

- **Found by** the data tester, a model.
- **Symptom.** A table with the names that Hive and Impala write gave 200 of 600 rows.
- **Cause.** The directory was expanded with `**/*.parquet`.
- **Fix.** Every file is a shard, except for a documented list of bookkeeping and documentation names. A file that is no
  Parquet is refused by name. Choosing files by their magic bytes was rejected: it would silently omit a zeroed
  `000000_0`.
- **Test.** `tests/unit/data/test_directories.py::test_parquet_directory_has_the_rows_that_pyarrow_reads`. The script
  passes.
- **Cost.** A new job refuses a directory with a stray file of another kind, as pyarrow does. The error suggests
  `**/*.parquet`.
