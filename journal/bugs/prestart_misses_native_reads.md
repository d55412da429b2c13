# A prestarted process kept what native code had read from a changed file

**Status.** Fixed. No release had `--prestart`.

**Cause.** An audit hook noted the files, and it sees only the opens of Python's own functions.

**Fix.** `worker/read_tracer.py` traces the system calls of the set-up and its descendants until the assignment.
[prestart.md](../prestart.md#reads-below-python) has the rejected options, the cost and what is still not seen.

**Test.** `tests/unit/worker/test_early_reads.py`, and `test_rank_sees_a_file_that_has_changed_since_native_code_read_it`.
