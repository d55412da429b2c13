# An evacuation waited for a parity that the remaining domains could not hold

**Found by** the fleet tester, a model.

**Symptom.** Notices left nine machines in three domains. The job waited for a fourth, and the commands exited with their data.

**Cause.** The plan assumed that the tolerance would fall, which needs a change of the voters that it did not request.

**Fix.** If the remaining nodes cannot store, the signalled ones lose their votes. If that does not suffice, the parity falls to what they can hold. See [the design](../repair-plan.md).

**Cost.** The job has that lower parity until more machines join a running launch.

**Tests.** `test_data_moves_to_domains_that_cannot_hold_the_former_parity` in `tests/simulation/test_evacuation_scenarios.py`.
