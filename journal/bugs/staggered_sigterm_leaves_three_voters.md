# SIGTERM to one machine after another left the job on three disks

**Found by** the storage tester, a model. Seven machines were stopped 3 s apart, and the loss of two disks then lost the job.

**Cause.** Each SIGTERM removed a voter at once, down to three.

**Fix.** A machine that got SIGTERM keeps its vote if the job would otherwise tolerate fewer losses, and its command says
that the disk is needed. No absence removes a voter while the job stops or after its end. The proposal to stop the job at the
second SIGTERM was not taken: five machines with two spares would then stop for two preemptions.

**Test.** `test_staggered_sigterm_leaves_a_job_that_survives_two_lost_disks` and
`test_voters_keep_their_votes_when_serving_machines_exit_one_by_one` in `tests/simulation/test_voter_scenarios.py`. The
script holds.

**Cost.** After two of five have left, the job runs on a bare majority for 3 T. Then it shrinks to three voters and reports
`redundancy` 1, so departures that are more than 3 T apart still leave it on three disks.
