# A step of the leader's wall clock falsified the timeline

- **Found by** the tester of the limits, a model.
- **Symptom.** After a clock was a day ahead for 6 s, `active_seconds` was 86,424, and a later failover added no lost time.
- **Cause.** The timeline measures durations by the events' wall-clock times, and never runs backwards.
- **Fix.** The leader logs a step of its clock against the monotonic one as the event `clock_step`, and the timeline shifts its origin by that. It also does so if a successor's clock is behind.
- **Test.** `test_step_of_the_leaders_wall_clock_is_no_active_time`.
- **Cost.** A suspension of the leader's machine that causes no failover is not active time.
- **Left.** If a successor's clock is ahead, the difference counts as time of the failover.
