# Two coordinators declared the job lost, and the third created a new one

**Found by** CI, in `test_create_is_refused_if_only_the_workers_have_their_directories`. One machine waited for ever with a new job
on the emptied disks. The case of the workers was a lead of the core tester, a model.

**Cause.** The conclusion that no election can succeed was recomputed at each tick, by each coordinator, from the live processes.
The worker, whose directory was the only evidence of the job, saw the failure and exited, and the first coordinator then created a job.
The same design had two more races. A coordinator could report lost data while the first one was about to create the job. And the
first exit withdrew any such failure, a lost quorum too, so that a machine with a late poll waited for ever.

**Fix.** `coordinator/unrecoverable.py` keeps the conclusion until an acceptor arrives or changes its vote. After an exit it applies only to
the launchers that had reported, so a quick relaunch does not take it for its own. A coordinator that has concluded never creates a
job, and none concludes while another reports `may_create`. Empty storage nodes count as lost data only once there is an agent for
each worker, because the missing machines may hold the job.

**Test.** The last four tests of `tests/simulation/test_creation_scenarios.py`.

**Cost.** A new job without `--create` waits, and says so, until its workers' machines are up.

**Not covered.** If the empty machines have every coordinator and an agent for each worker, nothing names the others.
