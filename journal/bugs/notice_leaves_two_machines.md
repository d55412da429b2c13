# A notice that left two machines moved no data

**Found by** the developers, models, as a known issue.

**Symptom.** Three of five machines got SIGTERM, and exited with the only readable copy.

**Cause.** The parity never fell below 2, which needs three machines.

**Fix.** Data that would be lost moves to two domains with a parity of 1. Three nodes still vote: two voters would survive no loss, even if the signalled disks stay. The commands name the vote. See [the design](../repair-plan.md).

**Cost.** It applies only to a [running job](ending_serving_machines_lowers_parity.md). Without that disk, a restart needs `--accept-bare-majority`. With one domain left, nothing moves, because no commit may lack parity and no majority would remain.

**Tests.** `test_two_remaining_machines_get_all_data` in `tests/simulation/test_notice_scenarios.py`, and `test_two_remaining_machines_are_told_which_vote_a_restart_needs` in `tests/simulation/test_evacuation_scenarios.py`.
