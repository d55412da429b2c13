# A child that used shared memory lost its protection from SIGTERM

**Found by** the signals tester, a model. The child died of the signal.

**Cause.** In the attempt to fix [sigterm_kills_job_children](sigterm_kills_job_children.md), each child blocked SIGTERM, and a
thread filtered it. The resource tracker unblocked the signal.

**Fix.** Commit 36558bb blocked it again after the tracker's change.
Commit 844282f then removed the filter, so children see signals as in 0.3.0, and none is protected.

**Test.** The case `use_shared_memory` of the filter's unit test was deleted with it.
`test_nested_forks_have_no_blocked_sigterm_and_no_error_in_a_fork_handler` in `tests/cluster/faults/test_child_processes.py`
fails with the filter.

**Cost.** That bug is open again.
