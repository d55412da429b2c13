# The loss of two of five uneven domains lost the job

**Found by** the storage tester, a model. With racks of 2, 2, 1, 1 and 1, the two larger racks held four of seven votes.

**Cause.** Every storage node voted, whatever its domain.

**Fix.** The voters are the largest set whose majority survives two domains, or one below five. Other nodes only store
fragments. The quorum rule is unchanged. For witnesses, see witnesses_share_one_rack.md.

**Test.** `test_job_survives_the_loss_of_its_largest_domains` in `tests/simulation/test_voter_scenarios.py`, and the
simulator's seeds from 43,000,000 (../voters.md). The script holds.

**Cost.** A restart must reach the voters, which `status` marks, and not just any nodes. Time was not measured.
