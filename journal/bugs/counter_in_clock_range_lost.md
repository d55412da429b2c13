# A recovery resets a counter that starts at a clock reading

**Found by** the tester of the listed leads, a model.

**Symptom.** A counter outside `state` started at `time.time_ns()`. After a recovery it had advanced by 16 instead of
26, with exit code 0.

**Cause.** `is_clock_reading` exempts any number that a clock has shown since the process started.

**Attempt.** Without the exemption of integers this job was refused, but so was a correct one that times its steps with
`time.time_ns()`. The value does not distinguish them.

**Fix.** The exemption of integers is deleted, so both are named.

**Test.** `test_counter_that_starts_at_a_clock_reading_is_named` in `tests/unit/state/test_named_state.py`.

**Cost.** A variable with a result of `time.time_ns()` or the like must be listed.
