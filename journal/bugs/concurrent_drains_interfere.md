# Two concurrent drains hung, or left the job without enough agents

**Found by** a tester, a model. The job could afford either drain, but not both. The fixer, a model, found the last three
cases in the simulator.

| Cause | Fix |
|---|---|
| The leader granted all requested drains or none, so both commands ran into their timeout. | It grants them one by one, the recorded ones first. The other command exits 1 and says that its drain is pending. |
| With requests for all coordinators, the draining leader won every election that it had caused. | It starts no election for one failure timeout. |
| A machine that had left after SIGTERM counted as restarting once its drain had expired, so the other drain completed. | Its drain stays in the record while its nodes count as restarting. |
| A restarted leader completed a suspended drain before the machine had connected. | A drain completes only while the job can afford it and, in a coordinator's first failure timeout, only if its launcher is live. |

**Test.** In `tests/simulation/test_drain_scenarios.py`: `test_one_of_two_concurrent_drains_takes_the_only_spare`,
`test_machine_that_left_after_sigterm_does_not_allow_another_drain` and
`test_restarted_leader_does_not_complete_a_suspended_drain`. In `tests/unit/cli/test_repeated_commands.py`:
`test_drain_fails_once_a_concurrent_drain_has_taken_the_only_spare`.

**Cost.** Up to one failure timeout for the drain of a silent machine after a coordinator's restart, and for an election if
a draining leader's successor fails.
