Status: limit, for the globals of a C library, and for the C part of an object that also has Python fields.

# A recovery silently reset objects that are implemented in C

**Found by** a tester of the known client reports, a model. A hash, a compressor and a DuckDB table lost their
progress.

**Cause.** They expose no data to pickle or the garbage collector.

**Fix.** A table of readers covers hash objects, compressors and DuckDB's tables in memory. The streams of `bz2` and `lzma` cannot be
copied, so the bytes of their C structure count, which include their positions.
At first every compressor counted as changed, which refused a job that had read a `tarfile` stream before its loop.

**Second fix.** A variable that reaches any other object without visible data now counts as changed, as does a manager's queue with items.
The position of a `zlib` decompressor is read. [Unverified variables](../unverified-variables.md) has the exempt types and the survey.
`tests/unit/state/test_unverified_variables.py` tests them.

**Left.** No Python object shows a C library's global, so a job that uses one cannot be told from one whose library has none. `test_state_in_a_c_library_is_not_lost` in `test_known_issues.py` is expected to fail.

**Test.** The tests of hash objects, compressors and DuckDB in `tests/unit/state/test_hidden_progress.py`, and the programs
`variable_running_hash` and `variable_duckdb_table_after_loop`. The script holds once its harness takes the
refusal's text, `no checkpoint holds the value of`, for a report.

**Cost.** Each snapshot scans an unchanged table in memory until its connection is listed; not measured.

**Attempt for the C part.** [Naming each unpicklable object with C fields](../experiments/state_attempts.py) also names a subclass of `socket`, which holds no progress.
`test_c_part_of_an_object_with_python_fields_is_not_lost` is expected to fail.
