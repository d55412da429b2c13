# Ending five serving machines one by one left three voters and a parity of 1

**Found by** the tester of the fixes, a model.

**Symptom.** The third machine was ended over 15 s after the second. All disks were kept, but two losses then destroyed the finished job.

**Cause.** The fourth regression of the [evacuation to two machines](notice_leaves_two_machines.md). SIGTERM does not say whether the disk stays.
Two machines need a majority of at most three voters, and five voters are what survives two losses, so no state is right for both.

**Attempts.** The first counted released machines as remaining, and the second those that had left within 15 s. Each only moved the gap at which it failed:
the simulator then lost served jobs to staggered notices, and this case degraded them.

**Fix.** The first rule moved nothing to two machines after `stop` or an outcome. That lost all 12 served jobs of 96 simulated seeds with two remaining machines, and broke the manual's promise.
The rule now depends on how many commands wait at once. An operator who ends them one by one never has two, and a reclaim usually has. Of those 12, the rule loses 3, whose notices were too short.

**Cost.** Three of five serving commands that are ended together wait 15 s, then move their data, and leave a parity of 1 until they serve the job again. The same holds for a running job.

**A stopping job.** The rule also applied between `stop` and the outcome, where a single notice thus lost the job. It now needs an outcome, so a stopping job moves its data like a running one
(`test_stopping_job_moves_to_two_machines_for_a_single_notice`). That stop takes up to 15 s and one transfer longer.

**Still open.** After the outcome, a notice to a single machine that leaves two moves nothing. The leader sees the same events as when an operator ends the third of five commands and keeps the disks.
One case needs a quorum of the two remaining machines. The other needs a quorum of the three that have left, if it is to survive any two losses. Those sets are disjoint, so no choice of voters serves both.
The served case of `test_second_wave_of_notices_leaves_two_machines_with_a_majority` with a single last machine is the expected failure.

**Tests.** `test_ending_three_of_five_serving_machines_keeps_the_voters_and_the_parity` in `tests/simulation/test_evacuation_scenarios.py`, and `tests/simulation/test_last_machines_scenarios.py`.
