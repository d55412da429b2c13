# A spare with other options blocked the job

**Found by** the operations tester, a model. A spare without `--milestone-steps`, or with `--no-replay-check`, took a
rank, and the job never committed again.

**Cause.** Each worker chose its barriers from its own command's options.

**Fix.** Workers use the launch's options from their assignment. An agent that names other values is refused with the
option's name; one that omits an inherited option is accepted.

**Test.** `tests/simulation/test_launch_requirement_scenarios.py`:
`test_agent_with_other_options_is_named_and_gets_no_rank`,
`test_spare_that_omits_the_milestones_takes_those_of_the_launch`. The script holds.

**Cost.** About 30 bytes in each agent's report.
