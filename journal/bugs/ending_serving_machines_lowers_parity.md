# Ending five serving machines one by one left three voters and a parity of 1

**Found by** the tester of the fixes, a model.

**Symptom.** The third machine was ended over 15 s after the second. All disks were kept, but two losses then destroyed the finished job.

**Cause.** The fourth regression of the [evacuation to two machines](notice_leaves_two_machines.md). SIGTERM does not say whether the disk stays.
Two machines need a majority of at most three voters, and five voters are what survives two losses, so no state is right for both.

**Attempts.** The first counted released machines as remaining, and the second those that had left within 15 s. Each only moved the gap at which it failed:
the simulator then lost served jobs to staggered notices, and this case degraded them.

**Fix.** One rule: only a job that would otherwise go on gives up parity or votes for two machines. After `stop` or an outcome, the commands say to keep their `--dir`, as in 0.5.0.

**Still open.** Notices that leave two machines of a stopping or served job move nothing. `test_second_wave_of_notices_leaves_two_machines_with_a_majority[*-True]` is the expected failure.

**Tests.** `test_ending_three_of_five_serving_machines_keeps_the_voters_and_the_parity` in `tests/simulation/test_evacuation_scenarios.py`.
