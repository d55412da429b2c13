# Restarting serving machines turned a finished job into `waiting`

**Found by** the operations tester, a model, with a rolling restart of the Kubernetes manifest's command.

**Cause.** A restarted launcher saw `finished` and only served, but its coordinator still had the target. As the next leader it took
itself for a new launch, for which no machine had an agent.

**Fix.** The final status lists the coordinators that belong to the ended launch. A launcher whose coordinator is not among them
restarts it without the target. Adding late launchers to the record was rejected: a rolling update can end the leader before that write.

**Test.** `test_job_stays_finished_when_each_coordinator_is_restarted`. The script holds.

**Cost.** A late machine's coordinator starts twice. If all coordinators restart at once, that is still a new launch, as documented.
