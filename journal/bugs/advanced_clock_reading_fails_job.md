Status: fixed

# A clock reading that the loop advances failed the job

**Found by** the state tester, a model.

**Symptom.** `start += time.perf_counter() - pause_start` and `last_report += 0.1` failed the job at its first checkpoint. Release 0.5.0 ran both, and no release had the bug.

**Cause.** A reading [had to be a whole number of nanoseconds](value_in_monotonic_range_lost.md), and such a sum is none.

**Fix.** Only the initial value must be one. If it is not rounded either, a later value need only be in the clock's range. A later phase inherits the initial reading.

**Test.** `test_reading_may_be_advanced_by_a_duration_in_each_phase`. **Cost.** A computed value in that range is exempt if its initial value alone has four to nine decimals.
