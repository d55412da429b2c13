# The only disk of a rebooted machine was called a copy

**Found by** the tester of the voter fixes, a model, on real processes. With `--failure-timeout 60`, a machine lost power and returned after 15 s.
Every `node` command printed `ignoring NODE, whose --dir is a copy of that of another live node; restart with a new one`. Following that advice
discards a healthy disk. No release had the bug.

**Cause.** The new process is ignored until its confirmed predecessor, whose connections never closed, has timed out. The message named every ignored process.

**Fix.** A process with the name of the one in use is named only once each of the two has reported after the other's first report.

**Test.** `test_node_that_restarts_without_closing_its_connections_is_not_called_a_copy` in `tests/simulation/test_copied_disk_scenarios.py`.
The test after it shows that a live clone is still named.
