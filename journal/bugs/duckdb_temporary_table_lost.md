Status: open for a busy connection, and before DuckDB 2.

# Rows in a DuckDB TEMP table or an open transaction were lost without a warning

**Found by** the tester of the later fixes, a model. After a recovery the count was 12 instead of 22, with exit code 0.

**Cause.** The check read through a second connection, which sees neither.

**Fix.** It also reads through the job's own connection, and the resume is refused by name.

**Left.** DuckDB 2 refuses a query while a result is unfinished, as after `fetchone`. The last reading then counts, because
naming the connection would refuse jobs that only read. With a concurrent reader, 99% of a second thread's calls failed
(measured), so the connection is not used while a background thread runs the job's code. Earlier versions of DuckDB are
not read this way, since a query may end their pending result.

**Test.** The last two DuckDB tests in `tests/unit/state/test_hidden_progress.py`. The script holds, also with
`--transaction`. `test_known_issues.py` shows the unfinished result.

**Cost.** Each snapshot scans an unchanged table in memory twice until its connection is listed; not measured.
