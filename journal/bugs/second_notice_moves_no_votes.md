# Notices in two waves left two machines without a majority

**Found by** the tester of the fixes, a model.

**Symptom.** Two of five machines left with their votes, and a third got SIGTERM soon after. The job stopped with two of five voters, and no option resumed it.

**Cause.** The [evacuation to two machines](notice_leaves_two_machines.md) began only for data that would be lost. After the first wave, both had a copy.

**Fix.** It also begins if they are no majority. That waits for one failure timeout without a further notice, so that [SIGTERM to one machine after another](staggered_sigterm_leaves_three_voters.md) keeps five voters. A [served job](ending_serving_machines_lowers_parity.md) keeps its voters.

**Cost.** If five machines get SIGTERM more than a failure timeout apart, the job stops with three voters.

**Tests.** `test_second_wave_of_notices_leaves_two_machines_with_a_majority` in `tests/simulation/test_evacuation_scenarios.py`.
