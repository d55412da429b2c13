# The loss of the rack with every witness ended all commits

**Found by** the core tester, a model. Two of three storage nodes were up, but a bare majority needs a witness.

**Cause.** The first three witnesses that reported were named, whatever their domain.

**Fix.** Witnesses are spread over domains. None is named if a tolerated loss could leave a bare majority without one.

**Test.** `test_job_commits_after_the_loss_of_the_rack_of_its_first_witnesses` in `tests/simulation/test_voter_scenarios.py`.
The script holds.

**Cost.** Such a cluster needs `--accept-bare-majority` after a crash of all machines with a lost disk, like one without
witnesses.
