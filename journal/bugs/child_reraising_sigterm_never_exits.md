# A child that raised SIGTERM again never exited

**Found by** the signals tester, a model. The child's own handler called `raise_signal`.

**Cause.** In the attempt to fix [sigterm_kills_job_children](sigterm_kills_job_children.md), each child blocked SIGTERM, and a
thread filtered it. The raised signal stayed pending.

**Fix.** Commit 36558bb ended the filter in a child that installs a handler or raises the signal.
Commit 844282f then removed the filter, so children see signals as in 0.3.0.

**Test.** The case `raise_signal_again` of the filter's unit test was deleted with it.
`test_nested_forks_have_no_blocked_sigterm_and_no_error_in_a_fork_handler` in `tests/cluster/faults/test_child_processes.py`
fails with the filter.

**Cost.** That bug is open again.
