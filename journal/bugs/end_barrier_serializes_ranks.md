# A barrier at the step's end doubled the step time

**Found by** the tester of stops, a model: 2.2 s instead of 1.1 s, for a learner that works after the collective and actors that
work before it. No release has the bug.

**Cause.** The barrier, added for [faster stops](stop_takes_three_steps.md), kept the two phases from overlapping.

**Fix.** It is removed.

**Test.** `test_step_with_a_collective_has_no_barrier_however_long_it_takes` in `tests/unit/worker/test_worker_machine.py`. The
script holds: 1.10 s.

**Cost.** A stop takes up to three steps again.
