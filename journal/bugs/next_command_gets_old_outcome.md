# A signalled command exited before the coordinators

**Found by** the scale tester, a model, who explained a rare failure of `test_next_command_of_a_machine_does_not_get_the_outcome_of_the_last_launch`.

**Symptom.** The machine's next command took the old job's outcome and exited 75, so the new job waited for its agent for ever.

**Cause.** The wait for the coordinators ended at the first status that was not final. That could be the relay's older `running`, a standby's reply, or a missed poll.

**Fix.** The wait ends on evidence: every coordinator answers or refuses, and none has a quorum or an outcome. It also ends when a later launch has a quorum, or after a failure timeout without the outcome.
A launcher now closes its coordinator's port first, because its listening socket had made an exited coordinator look silent.

**Cost.** If a coordinator's machine is silent at the job's end, the other commands exit up to one failure timeout later.

**Test.** `test_command_exits_once_the_coordinators_have` in `tests/unit/launch/test_slow_leader.py`.
