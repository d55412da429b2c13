# A replacement without a target is ignored once its predecessor has lost its vote and fragments

**Found by** a tester, a model. One of six machines was destroyed, and returned empty after 20 s with the same `--host` and `--port` and no target. It
printed `running`, but never joined. No data is lost, and `status` is accurate. 0.3.0 admitted it; the fix of
[serving_adds_voters](serving_adds_voters.md) caused this.

**Cause.** `_may_join` looks for the name in the record's `node_names`, which has only members and holders.

**Attempt.** The registry kept the names of all earlier records in memory. The test passed, but failed again with a restart of the coordinators before
the machine's return. That was not adopted, because admission would depend on the leader's uptime. A full fix needs the names of former nodes in the
control record, which changes its format.

**Fix.** The record has `former_names`, the last 64 names that it has dropped other than by `stepmark drain`.

**Cost.** A few kilobytes in the record of a fleet with churn. Earlier records have none.

**Test.** `test_wiped_disk_without_a_target_joins_after_the_record_has_dropped_its_name`, which also restarts the coordinators.
