# The test of an extension beside a serving leader timed out in some runs

**Found by** the tester of the serving fixes, a model. In 1 of 3 overloaded runs, the new commands waited for a quorum.

**Cause.** The test ended the leader once the restarted storage nodes were listed, but before they were confirmed. Two of three were then no quorum.

**Fix.** `test_extension_runs_once_the_serving_command_has_ended` first waits for `redundancy` 1, which counts only confirmed nodes.

**Cost.** None. The product's wait is [restart_needs_more_disks_than_documented](restart_needs_more_disks_than_documented.md).
