# A failover had no detection time

**Found by** a tester, a model. On real processes, a leader's machine with a rank was paused or killed. The failure came 4 to 6 s later, with `detection_seconds` 0.
The report charged that time to repeated steps, or to nothing if no step was repeated.

**Cause.** The new leader measured the ranks' silence against the recorder's clock, which it set only afterwards. The result was negative, and was rounded up to 0.

**Fix.** It uses the current time. The same runs then reported 3.8 of 4.0 s and 5.7 of 5.9 s. Ranks that outlive the leader and still step have no detection time. My first version
gave them the age of their last report, which made the lost time after a local snapshot a tenth of a second too low.

**Cost.** None.

**Test.** `test_failover_that_stalls_the_ranks_has_a_detection_time` in `tests/simulation/test_timeline_scenarios.py`.
