# Restarting the leader's machine could reopen a finished job that was being served

**Found by** a run of the suite: `test_job_stays_finished_when_each_coordinator_is_restarted` failed once in five runs. The job
then waited for agents, which the serving machines do not have.

**Cause.** The restarted coordinator had a target, and won the election before the standby did. A leader with a target that the outcome
does not name starts a new launch.

**A fix that failed.** Such a coordinator waited one failure timeout more if a majority of the storage nodes was confirmed. The test failed
again in CI, because a node that had just restarted was not yet confirmed. The delay also could not help with `--coordinators 1`. It is deleted.

**Fix.** A job is served if the machines of a majority of the voters run a repair agent, which a launcher starts once it has seen the end.
Until a group forms, a leader that finds this adds its launcher to the outcome. If the repair agents report after the outcome was cleared,
it restores the outcome from `ControlRecord.cleared_outcome`. The result does not depend on who wins the election.

**Left.** A restarted machine that has an agent for every rank can form a group first,
which is an ordinary resume.

**Tests.** `test_restarted_leader_with_a_target_does_not_reopen_a_served_job`, in the simulator, with both orders, and
`test_job_stays_finished_through_other_restarts`, with one coordinator. `test_minority_of_serving_machines_does_not_block_a_resume` guards the resume.

**Cost.** One optional field of the control record.
