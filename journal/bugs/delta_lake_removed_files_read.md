Status: closed

# A Delta Lake directory includes its removed files

**Found by** a tester, a model, by reading. The reproduction writes the table's log itself, without a Delta Lake library.

**Cause.** Every Parquet file below a directory is a shard. Delta Lake keeps replaced files until a vacuum, and only `_delta_log`
says which are current.

**Attempt.** `match_parquet_directory` omitted the paths of the `remove` actions in the log's JSON files, which gave the current
records. It was undone: it changes the file list of stored jobs, so it needs a third version of the [input rules](../../docs/internals/input-rules.md).
It also misses removals whose commits have expired, uncommitted files and deletion vectors, which need a reader of that format.

**Fix.** A Parquet directory or wildcard is refused if a directory above a matched file has `_delta_log`. Above the pattern's
root, only the parents of partitions count. The remedy, `file_uris()`, was run once on a partitioned table of deltalake 1.8.0.

**Tests.** `tests/unit/data/test_delta_lake.py`, and `test_delta_lake_table_is_refused` for S3.

**Cost.** At a launch, one rank makes one more listing for each directory (not measured). Tables without removed files are refused too.
