Status: fixed, except by chance

# A value in the monotonic clock's range was taken for a reading

**Found by** the limits tester, a model, by reading. A unit test then showed it.

**Symptom.** On a standby that had waited for hours since a boot, `best_loss = 3141.59...` outside `state` changed without being named. A resume reset it.

**Cause.** Every unrounded float between the process's first and latest reading of `time.monotonic` counted as a reading.

**Fix.** A reading is a whole number of nanoseconds, so a value with more than nine decimals is none. A variable is also checked if both its initial
and its current value have at most three decimals or are float32 values. One such value alone is a true reading too often for thousands of ranks.

**Rejected.** Omitting a standby's wait from the range: the job's threads may read the clock meanwhile.

**Left.** A computed value has at most nine decimals by chance: one in 10,000 near 1,000, and 1.5% near 100,000. That must hold at the start; see [the later fix](advanced_clock_reading_fails_job.md).

**Test.** `test_value_in_the_monotonic_range_of_an_old_standby_is_named`. **Cost.** A variable that never holds an unchanged reading is no longer exempt.
