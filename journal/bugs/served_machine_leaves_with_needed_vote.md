# Serving machines left without saying that their votes were needed

**Found by** the fleet tester, a model.

**Symptom.** Two of five serving machines printed only `finished`. Without their disks, the other three could not restart.

**Cause.** Only a recorded drain led to `needed_machines`, and a served job records none.

**Fix.** After an outcome, `needed_machines` names each signalled member unless the others can restart, and the command prints that. The votes stay, because SIGTERM also restarts serving machines. See [the design](../repair-plan.md).

**Cost.** None.

**Tests.** `test_serving_machines_are_told_that_a_restart_needs_their_votes` in `tests/simulation/test_evacuation_scenarios.py`.
