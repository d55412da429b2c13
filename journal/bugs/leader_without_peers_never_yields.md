# A leader with too few agents never yields if it cannot hear the other coordinators

**Found by** the history tester, a model. Of five machines for four workers, the leader lost its links to those of the two standbys. It kept three
votes and waited for a node, although the other four machines could run the job. No data is lost. 0.3.0 has it too.

**Cause.** A leader yielded only to a coordinator whose own report showed enough agents.

**Fix.** It also yields after twice `--failure-timeout` with a quorum, too few agents and no such report. It does so once, until it hears a coordinator
again. Relaying the agent counts through the other nodes would be exact, but changes every node's reports.

**Tests.** `test_leader_with_too_few_agents_yields_to_coordinators_that_it_cannot_reach` and
`test_leader_with_too_few_agents_yields_only_once_to_dead_coordinators`.

**Cost.** If the standbys are dead, the waiting job has no leader for [at most 5 s](isolated_yield_fails_reads.md).

**Remainder.** A coordinator that had received no other's report while it led did not yield, as when the links were cut before the launch. The timeout now
also starts with its first term if `--join` names several coordinators. So a launch whose standbys and workers are late has that leaderless interval once.
`test_leader_with_too_few_agents_yields_to_coordinators_that_never_reported` fails without this.
