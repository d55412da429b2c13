# A child in native code ignored SIGTERM

**Found by** the signals tester, a model. The signal did not end a `multiprocessing` child whose native code held the GIL.

**Cause.** In the attempt to fix [sigterm_kills_job_children](sigterm_kills_job_children.md), each child blocked SIGTERM, and a
thread filtered it. That thread never got the GIL.

**Fix.** Commit 36558bb made `os.kill` send SIGKILL to such a child after 0.5 s.
Commit 844282f then removed the filter, so children see signals as in 0.3.0.

**Test.** The case `hold_gil` of the filter's unit test was deleted with it.
`test_nested_forks_have_no_blocked_sigterm_and_no_error_in_a_fork_handler` in `tests/cluster/faults/test_child_processes.py`
fails with the filter.

**Cost.** That bug is open again.
