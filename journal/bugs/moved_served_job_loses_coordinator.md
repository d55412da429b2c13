# A job that was served at new addresses never replaced its coordinator

**Found by** the control plane tester, a model. Four of five voters were up, and none had started a coordinator after 60 s.

**Cause.** The record's successors were frozen after an outcome. Each launcher asked only their old addresses, and took itself for isolated.

**Fix.** After an outcome, the leader rewrites the successors if a voter has a new address, or the voters have changed. An exit changes nothing, so an orderly shutdown gets no further write.

**Cost.** One write when a served job moves.

**Test.** `test_job_that_is_served_at_new_addresses_replaces_its_coordinator` in `tests/simulation/test_stale_coordinator_scenarios.py`.
