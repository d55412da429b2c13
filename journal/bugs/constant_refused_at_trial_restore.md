# The trial restore failed a job that only read a graph

**Found by** a tester of the known client reports, a model. Without any fault, the job exited 1.

**Cause.** That of [constant_with_cache_reported](constant_with_cache_reported.md).

**Fix.** The same.

**Test.** `test_constant_that_is_read_is_not_named` in `tests/unit/state/test_constants.py`, case `graph`. The
script holds.

**Cost.** None of its own.
