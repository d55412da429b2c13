# A machine that is lost together with the leader is not charged with the failure

**Found by** a tester, a model. `failures_by_machine` and the report named only the leader's machine. Checkpoints and results were not affected.

**Cause.** Only the leader knew which machines had ranks. Its successor logged one failure, for the machine that the record
names as the leader's.

**Fix.** The failure log stores the ranks' agents. One failure timeout after its election, the successor logs `lost_with_leader` for those
that do not report. It leaves out agents that it has assigned a rank, because the rank group detects their loss. A decision at the election
would be wrong: a dead agent may not have timed out, and a live one may not have connected.

**Cost.** The record has a process id and a machine name for each rank, in an optional field.

**Limits.** The failover remains one failure, whose lost time is that of the leader's machine. Like the leader's loss, it counts towards no
quarantine. Nothing is charged if the job ends within that timeout.

**Tests.** `test_failure_is_attributed_to_a_machine_that_is_lost_together_with_the_leader`,
`test_restarted_leader_charges_only_the_lost_machine_with_a_rank` and `test_machine_lost_near_a_failover_is_charged_once`.
