# Deleted rows of Delta Lake, Hudi and Iceberg tables were read

- **Found by** the model that listed the manual's promises, by reading.
- **Symptom.** `ParquetDataset("table/data")` on an Iceberg table returned its removed files too: 17 rows instead of 7, on a table that
  PyIceberg had written. The files of a Delta Lake table were read without their deletion vectors.
- **Cause.** Only Delta Lake's log was recognized, and only below a wildcard.
- **Fix.** `data/files/table_logs.py` refuses a pattern in all three kinds of table, and a Delta Lake table that holds deletion vector
  files. The names of those files were checked against Delta's kernel and Trino, because the `deltalake` package writes none. No real Hudi
  table was tried. Applying the deletions would be a feature.
- **Test.** `test_listed_files_of_a_table_with_deletion_vectors_are_refused` and `test_pattern_in_another_kind_of_table_is_refused` in
  `tests/unit/data/test_delta_lake.py`.
- **Cost.** Two more listings for each directory of a wildcard, and one for each of a list, on one rank and once in each launch.

## A list of paths

The first fix trusted a list, so inline deletion vectors, Iceberg's delete files and Hudi's log files were not noticed.
`data/files/deleted_rows.py` now reads Delta Lake's newest checkpoint and later commits, Iceberg's newest metadata, and the directories of
files with Hudi's names. Reading Delta Lake's whole log was rejected by reasoning, since a streaming table has many thousands of commits.

Tables that `deltalake` and PyIceberg wrote, with a checkpoint and a copy-on-write deletion, are accepted. The refusals are tested only on
logs that the tests write, in the other tests of that file. No real table with such deletions was tried.

**Cost.** One rank reads those files once in each launch; not measured. A list names no version, so a deletion in a retained one is refused too.
Iceberg's check relies on the snapshots' summaries, which a writer may omit.
