Status: fixed

# A round setting in the monotonic clock's range counted as a timer

**Found by** the last tester of the state, a model. `test_setting_in_the_range_of_the_monotonic_clock_is_named` failed in 15 of 30 runs at an uptime of 5 hours.
A variable outside `state` started at a value with one decimal and grew by `1e-6`, and the resume lost it without an error. By reading, release 0.5.0 names it. No real job was run.

**Cause.** Since [timers may start before their first reading](advanced_clock_reading_fails_job.md), it sufficed that the later value is a whole number of nanoseconds. The rounding of those sums depends on the uptime.

**Wrong attempt.** The tester took the test for wrong and changed its increment. That hid the regression, and was undone.

**Fix.** A variable whose initial value has one decimal is no timer, unless that value is a reading of the wall clock.

**Tests.** The unchanged one passed 30 of 30 runs. `test_round_setting_is_named_if_it_becomes_a_whole_number_of_nanoseconds` has a fixed clock.

**Cost.** A timer that starts at such a rounded value must be in `process_local`, as in 0.5.0.
