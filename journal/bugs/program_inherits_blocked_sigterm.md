# A program that a child started inherited a blocked SIGTERM

**Found by** the signals tester, a model. `timeout` had no effect under `pool.map(os.system, ...)`.

**Cause.** In the attempt to fix [sigterm_kills_job_children](sigterm_kills_job_children.md), each child blocked SIGTERM, and a
thread filtered it. The functions that start programs were wrapped only in the child.

**Fix.** Commit 36558bb wrapped them before the job's import, under the names that pickle uses.
Commit 844282f then removed the filter, so children see signals as in 0.3.0.

**Test.** The case `end_own_children` of the filter's unit test was deleted with it.
`test_nested_forks_have_no_blocked_sigterm_and_no_error_in_a_fork_handler` in `tests/cluster/faults/test_child_processes.py`
fails with the filter.

**Cost.** That bug is open again.
