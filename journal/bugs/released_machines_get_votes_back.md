# A new leader gave the votes back to machines that a served job had released

**Found by** the simulator's random notices.

**Symptom.** The voters grew from five to nine just before four machines exited, and the rest could not restart.

**Cause.** The next leader saw nothing left to evacuate, so the signalled nodes were eligible again.

**Fix.** A signalled node joins neither the voters nor the manifests' storage set. See [the design](../repair-plan.md).

**Cost.** None.

**Tests.** `test_next_leader_gives_no_vote_back_to_the_machines_that_a_served_job_has_released` in `tests/simulation/test_evacuation_scenarios.py`.
