Status: open

# A Delta Lake directory includes its removed files

**Found by** a tester, a model, by reading. The reproduction writes the table's log itself, without a Delta Lake library.

**Cause.** Every Parquet file below a directory is a shard. Delta Lake keeps replaced files until a vacuum, and only `_delta_log`
says which are current.

**Attempt.** `match_parquet_directory` omitted the paths of the `remove` actions in the log's JSON files, which passes the test
below. It was undone: it changes the file list of stored jobs, so it needs a third version of the [input rules](../../docs/internals/input-rules.md).
It also misses removals whose commits have expired, uncommitted files and deletion vectors, which need a reader of that format.

**Test.** `test_removed_file_of_a_delta_lake_table_is_omitted` in `tests/unit/data/test_delta_lake.py`, which is expected to fail.
