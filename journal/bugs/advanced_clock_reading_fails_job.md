Status: fixed

# A clock reading that the loop advances failed the job

**Found by** the state tester, a model.

**Symptom.** `start += time.perf_counter() - pause_start` and `last_report += 0.1` failed the job at its first checkpoint. Release 0.5.0 ran both, and no release had the bug.

**Cause.** A reading [had to be a whole number of nanoseconds](value_in_monotonic_range_lost.md), and such a sum is none.

**Fix.** The initial or the current value must be an unrounded reading, and the other need only be in the clock's range. A later phase inherits the initial
reading. The rule also covers the attributes of an object that only its `load_state_dict` restores.

**Left.** A `TorchLoader`'s variables have no initial value to compare with, so such a sum counts as data there. A map-style and an iterable dataset with one still resumed.

**Test.** The last three tests of `tests/unit/state/test_clock_readings.py`. **Cost.** A computed value in that range is exempt if its initial value alone has four to nine decimals.
