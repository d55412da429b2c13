# Rows in a DuckDB TEMP table or an open transaction were lost without a warning

**Found by** the tester of the later fixes, a model. After a recovery the count was 12 instead of 22, with exit code 0.

**Cause.** The check read through a second connection, which sees neither.

**Fix.** It reads through the job's own connection, and names a connection that it cannot read:

- DuckDB 2 refuses a query while a result is unfinished, as after `fetchone`. Release 0.4.0 used the last reading then, and missed the rows.
- With a concurrent reader, 99% of a second thread's calls failed (measured), so it is not read while a background thread runs the job's code.
- Before DuckDB 2, a query may end a pending result.

**Test.** The DuckDB tests in `tests/unit/state/test_hidden_progress.py`, and `test_busy_connection_is_named`.

**Cost.** A job that only reads through such a connection must list it. Each snapshot scans a readable connection's tables in memory until it is listed.
