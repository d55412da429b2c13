# Ending seven serving machines one by one left four voters

**Found by** a tester of the fixes, a model.

**Symptom.** Every disk was kept, but the loss of two then left the finished job without a quorum. 0.5.0 kept five voters.

**Cause.** A regression of [the fix for a lost zone](evacuation_leaves_no_quorum.md), which removed every absent vote together with the signalled ones.

**Fix.** The absent nodes lose their votes only in a second change, if the remaining ones still cannot restart.

**Cost.** That case takes one more change of the voters.

**Tests.** `test_ending_seven_serving_machines_one_by_one_keeps_five_voters` in `tests/simulation/test_evacuation_scenarios.py`.
