# `status` showed full redundancy while every witness was gone

**Found by** the cluster tester, a model. The next removal within 3 T ended all commits.

**Cause.** The figure counted a majority of the voters, but a bare majority also needs a witness.

**Fix.** `compute_quorum_redundancy` also counts the losses that would take every live witness.

**Test.** `test_redundancy_is_lower_while_every_named_witness_is_absent` in `tests/simulation/test_voter_scenarios.py`. The
script holds.

**Cost.** None.
