Status: open

# A stop takes almost three steps if the collective comes first

**Found by** the recovery tester, a model: 29 s with steps of 10 s, where the manual said two steps.

**Cause.** The hold reaches the ranks only with a collective. A request after the step's last one waits for the next step's, and
the reference step follows the snapshot.

**Attempt.** A step ended with a barrier if a rank had worked for over 1 s after the last collective of the previous one. The
stop then took 19 s, but [some jobs ran at half the speed](end_barrier_serializes_ranks.md), so it was undone.

**Other options, not built.** The ranks cannot agree on a boundary without waiting for the slowest one's arrival there. A commit
without the reference step would be unverified. Each rank could take a snapshot as soon as it sees a hold, and drop it if the next
collective shows that another did not; that changes the checkpoint protocol.

**Test.** `test_stop_takes_two_steps_if_the_collective_comes_first` in `tests/simulation/test_stop_scenarios.py` is an expected
failure, and its neighbor checks the three steps that the manual now states. An upload in progress, and up to four verified steps
after a recovery, come before those.
