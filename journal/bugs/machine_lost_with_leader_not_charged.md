Status: open

# A machine that is lost together with the leader is not charged with the failure

**Found by** a tester, a model. `failures_by_machine` and the report name only the leader's machine, and the loss does not
count towards a quarantine. Checkpoints and results are not affected.

**Cause.** Only the leader knows which machines have ranks. Its successor logs one failure, for the machine that the record
names as the leader's.

**Attempt.** Charging every machine of `liveness` that does not report to the new leader was considered and not built. At
the election, a dead machine may still look live and a live one may not have connected, and a spare's loss is no failure.
That rule would charge and quarantine healthy machines. A fix needs the ranks' machines in the record, and a decision one
failure timeout after the election.

**Test.** `test_failure_is_attributed_to_a_machine_that_is_lost_together_with_the_leader` in
`tests/simulation/test_timeline_scenarios.py` is expected to fail.
