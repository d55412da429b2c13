# `status` and `verify` overstated redundancy after a shrink

**Found by** the storage tester, a model. Four machines reported 2, and the loss of two ended the job.

**Cause.** Only fragments were counted.

**Fix.** Both report the smaller of the objects' figure and the number of domains that can be lost with a majority of each
voter set left (`quorum/redundancy.py`). With `--join`, `verify` takes the leader's figure as its limit.

**Test.** `test_redundancy_counts_the_voters_after_a_drain` in `tests/simulation/test_voter_scenarios.py`, and
`tests/cluster/faults/test_refused_drain.py` for `verify`. The simulator's `redundancy` check tries every combination of
domains. The script holds; with `--machines 3` the drain is refused.

**Cost.** None. A loss shows only once it is detected, which takes up to one failure timeout.
