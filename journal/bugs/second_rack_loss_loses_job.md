Status: open

# A large rack that is destroyed while the other is away loses the job

**Found by** the cluster fixer, a model, as the cost of restart_hangs_after_rack_loss.md. A second model reproduced it in the simulator. Racks A, B and C
have 2, 2 and 1 storage nodes. A is cut off for more than 3 T and loses its votes. B is destroyed, A returns, and the job fails with `a majority of
storage nodes lost their data`.

**Failure model.** Outside it: three domains tolerate one loss, and `redundancy` is 0 when B is destroyed, which the test asserts.

**Why no quorum rule fixes it.** While A is silent, the job cannot know whether A will return. To survive the destruction of A and then C, B alone must be
a quorum. To survive that of B, A and C must be one. These two share no node, so a partition between them would commit two histories. The second model
checked this argument, and it holds. Keeping five voters only exchanges the two losses, and also ends all commits at the next restart of a storage process
while A is away. The first attempt did that, and was undone.

The argument covers only automatic recovery. C keeps its record and fragments, but no command rebuilds a job from a minority of its voters.

**Test.** The last two tests of `tests/simulation/test_voter_scenarios.py` have one history each. The second is an expected failure.
