Status: open

# A very long integer key or a deeply nested value fails the job

**Found by** the worker tester, a model, and reproduced in one process. A key of 5,000 digits raises `ValueError`, and 300 nested
tuples raise `cannot save state: it is nested too deeply`. Neither gives a wrong result.

**Cause.** A key path has the key's `repr`, which Python limits to 4,300 digits. The description of the state is recursive.

**Why it stays.** No fix was tried. An iterative description would replace most of `snapshot/graph.py`, and the job can raise
both limits.

**Test.** `test_long_key_and_deep_value_are_saved` in `tests/unit/state/test_known_issues.py`, which is expected to fail.
