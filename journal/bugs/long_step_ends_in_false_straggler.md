Status: fixed

# The first rank to end a long step made the others stragglers

**Found by** running `test_stop_finds_damage_during_a_long_step` with other seeds: 4 of 10 failed. After a step of 200 s, rank 0 began to wait
for rank 1, and was reported as having waited for 200 s. Rank 1 was evicted, and the stop ended without its checkpoint.

**Cause.** The agent restarted a rank's stall time only when `change_count` changed. The simulated worker did not raise it when it began to wait.
The real one does, but only after it has written `waiting_for` or its activity. An agent that reads the page between the two writes sees the same
state, which is likely only if the worker is preempted there. That was found by reading, and not reproduced on real processes.

**Fix.** A change of the activity or of `waiting_for` restarts the stall time too.

**Test.** `test_rank_that_ends_a_long_step_first_makes_no_other_a_straggler` in `tests/simulation/test_late_damage_scenarios.py`.
