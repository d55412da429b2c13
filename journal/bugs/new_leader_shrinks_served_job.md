# Ending serving machines one by one left three voters if the leader's was the second

- **Found by** the second reader of the notices' checker, a model, in the simulator. No release had it.
- **Symptom.** A finished job on five machines with one coordinator ended with three voters, although all disks stayed.
- **Cause.** The new coordinator had seen no earlier notice. It took the two machines that had just exited for silent receivers, and began an evacuation to them.
- **Fix.** The [rule for a single command](ending_serving_machines_lowers_parity.md) counts only live machines.
- **Test.** `test_new_coordinator_moves_nothing_while_serving_machines_are_ended_one_by_one` in `tests/simulation/test_last_machines_scenarios.py`.
- **Cost.** None.
