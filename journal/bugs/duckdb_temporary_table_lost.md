Status: open, not attempted.

# Rows in a DuckDB TEMP table or an open transaction are lost without a warning

**Trigger:** steps insert into a `CREATE TEMP TABLE` of an in-memory connection outside `state`, or into an ordinary table after `connection.begin()` (`--transaction`). One worker is killed.

**Expected:** the warning and the refusal that an ordinary table gets.

**Observed:** no warning, exit code 0, and the count is 12 instead of 22.

**Cause:** `_read_duckdb_connection` reads through `connection.cursor()`, a second connection, which sees neither the first one's temporary tables nor its uncommitted rows.

**Repeated:** at least 2 runs, all failed. **Control:** an ordinary table is reported, and the resume is refused.

**Found by** the tester of the later fixes, a model. **Test:** `duckdb_temporary_table_lost.py` below `tests/known_bugs`, which is expected to fail.
