# A fork in a `multiprocessing` child printed a traceback

**Found by** a tester, a model. Only the name of the find was kept, so this account is from a new reproduction. At commit 803f2b9
a job with nested forks finished, and logged `Exception ignored` with `OSError: [Errno 22]`.

**Cause.** The second attempt to fix [sigterm_kills_job_children](sigterm_kills_job_children.md) wrapped `signal.signal`. A fork
handler called it in the grandchild, where it signalled a filter thread that only the parent had.

**Fix.** Commit 844282f removed the filter. The same job now prints no traceback.

**Test.** `test_nested_forks_have_no_blocked_sigterm_and_no_error_in_a_fork_handler` in `tests/cluster/faults/test_child_processes.py`
fails with the filter.

**Cost.** That bug is open again.
