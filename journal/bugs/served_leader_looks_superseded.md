# A restarted serving machine could wait for the leader to exit, which never came

**Found by** a model, while reading the code of [another bug](restarted_leader_reopens_served_job.md). Of three serving machines, restart
the one without a coordinator, and then the leader's. The second never reports that the job has finished.

**Cause.** The standby won with votes of launchers that the outcome does not name. It took them for a new launch, and told them to wait for its exit.

**Fix.** The leader of a served job is not superseded.

**Test.** `test_job_stays_finished_through_other_restarts`, with two coordinators.
