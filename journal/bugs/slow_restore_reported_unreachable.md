# A slow download counted as blocked while the rank indexed

**Found by** the late tester, a model. A healthy rank was evicted, and its download started again.

**Cause.** The agent reported a failing download and the worker's index progress in one field.

**Fix.** The report has `restore_error` for the first.

**Test.** `tests/simulation/test_unbounded_wait_scenarios.py`: `test_progress_of_the_index_is_no_blocked_download`.
The script holds.

**Cost.** None.
