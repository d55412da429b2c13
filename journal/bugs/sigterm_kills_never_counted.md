# A worker that SIGTERM ended at the same step was restarted for ever

**Found by** the recovery tester, a model. After 36 failures at one step, the job was still being restarted.

**Cause.** A worker passes SIGTERM to its agent, which the launcher then kills. The loss of an agent counted toward no limit.

**Fix.** An agent that exits, and that the same launcher starts again, counts as a kill from outside: 12 at one step, or 24 without a
checkpoint. That also covers an agent that runs out of memory. The decision waits for the restart, because until then the loss looks
like that of a machine. One rank's agent may fall silent and return 24 times without a checkpoint. Broken links still count
toward no limit: they are outages of the network, which the job should outlast. Stragglers have a backoff instead.

**Tests.** `test_agent_that_is_killed_at_one_step_each_time_fails_the_job` and its counterpart for a silent agent fail without it. The script holds.

**Cost.** A machine whose agent is killed twice now loses its rank, as after two crashes of its worker. A connection to the leader
that is reset looks like an exit.
