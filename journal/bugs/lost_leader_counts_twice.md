# The loss of the leader's machine could count as two failures

**Found by** a fixer, a model, in 3 of 26 overloaded runs of `test_lost_leader`. Another reproduced it in the simulator.

**Symptom.** `failure_count` and `failures_by_machine` rose by 2 if the machine's agent outlived its coordinator. Half a failure timeout could be enough.

**Cause.** The new leader logged the failover, gave that agent a rank, and then logged its loss.

**Fix.** Until the ranks run again, the first loss of an agent on that machine is part of the failover's event. A loss after that is a second failure.
The entry that decides about quarantines is unchanged.

**Test.** `test_agent_that_outlives_its_leader_counts_again_only_after_the_recovery`.

**Cost.** That generation ends without an event of its own. It is still needed, because a live agent on the machine of a crashed coordinator should keep its rank.
