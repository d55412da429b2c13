# Restarting the leader's machine could reopen a finished job that was being served

**Found by** a run of the suite: `test_job_stays_finished_when_each_coordinator_is_restarted` failed once in five runs. The job
then waited for agents, which the serving machines do not have.

**Cause.** The restarted coordinator had a target, and won the election before the standby did. A leader with a target that the outcome
does not name starts a new launch.

**Fix.** Such a coordinator waits one failure timeout more if a majority of the storage nodes is confirmed. A resume restarts them, so
it does not wait.

**Left.** If no other coordinator is elected in that time, as with `--coordinators 1`, the job is still reopened.

**Test.** `test_restarted_leader_with_a_target_does_not_reopen_a_served_job`, in the simulator.

**Cost.** That timeout, if the only coordinator restarts.
