# A new leader's options replaced the job's

**Found by** the operations tester, a model. A standby restarted without `--archive` and `--keep-checkpoints` became the
leader, deleted checkpoints and ended the archive. The other machines exited 0.

**Cause.** Each leader used its own command's `JobConfig`.

**Fix.** The record fixes most agents' options before the first assignment (`scheduling/requirements.py`). Every leader
and worker applies them. A leader whose own differ starts another generation, because the parts of a generation keep
derived values. A command whose `--archive` is not the launch's exits 75. Letting a differing agent adopt all options
was rejected: a rolling restart with a new `--archive` would then be ignored silently.

**Test.** `tests/simulation/test_launch_requirement_scenarios.py`: `test_new_leader_uses_the_options_of_the_launch`,
`test_options_of_most_agents_outrank_those_of_the_first_leader`. The script holds.

**Cost.** One more record write in each launch, and an agent that differs gets no rank. Not measured.
