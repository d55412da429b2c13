# A job that had moved took over a new job's machines

**Found by** the control plane tester, a model. A job was resumed on other hosts. A new job on its old hosts joined it, and exited 0 without having run.

**Cause.** Standbys announced the job to the `--join` of a record that they had fetched before the election. A leader that was no first host of `--join` kept the old addresses in the record.

**Fix.** The write that starts a launch clears the addresses, and any first host of its `--join` supplies the new ones. A coordinator announces only from a record of its own launch.
A standby does so only while it hears no leader and no later record. See [the decision](../stale-coordinators.md).

**Cost.** After a restart of all machines, hosts that no running command names are not told of the job. With `--create` and empty directories they create another one.

**Test.** `test_moved_job_is_never_announced_to_its_previous_hosts` in `tests/simulation/test_stale_coordinator_scenarios.py`.
