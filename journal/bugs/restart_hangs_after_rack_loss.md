# After the loss of one rack, the restart of a storage process ended all commits

**Found by** the cluster tester, a model, as a regression of the fix in voter_change_loses_quorum.md. With racks of 2, 2 and 1,
a lost rack of two kept its votes for good, so a restarted node could never be confirmed.

**Cause.** With two domains left, no voter set survives the loss of another. The choice then preferred the set that would be
safest after the rack's return, although only a bare majority of it was available.

**Fix.** A set with more than a bare majority available ranks first. It also survives the loss of a single disk.

**Test.** `test_storage_node_restarts_after_one_of_three_domains_is_lost` in `tests/simulation/test_voter_scenarios.py`. The
script holds.

**Cost.** If one of three uneven domains is away for more than 3 T and the larger of the others is destroyed meanwhile, the job
can be lost although the first returns, as in 0.3.0. `redundancy` is 0 during that time. No quorum rule covers both cases. Take racks A, B and C
of 2, 2 and 1, with A away. To survive the loss of C's one disk, B alone must be a quorum. To survive the loss of B, A and C must be one. Those two
do not intersect. second_rack_loss_loses_job.md has the tests.

**Reversed** where the new set would give one domain half of the votes, because that cost is lost data. The restart now pauses the job,
whose status advises `--accept-bare-majority`. `test_restart_after_the_loss_of_one_of_three_domains_resumes_with_the_advised_option`
replaces the test.
