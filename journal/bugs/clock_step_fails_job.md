Status: fixed

# One machine's wall clock steps back, and the whole job fails

**Found by** the limits tester, a model.

**Trigger.** The loop times its steps with `start_time = time.time()`. One machine's clock is stepped back by more than its worker's age, as when NTP
first corrects a new machine. The script shifts `CLOCK_REALTIME` by 120 s in that machine's processes, with a preloaded library.

**Symptom.** At the next checkpoint every `node` exits 1: `no checkpoint holds the value of start_time`. The checkpoint stores that name, so a resume
needs edited code and `--allow-change code`.

**Cause.** `is_clock_reading` in `state/variables/exemptions.py` requires `first_reading <= value <= time.time()`, which assumes a monotonic wall
clock. By reading, any small step also fails the job if it falls between a reading and a snapshot.

**Elsewhere.** `daylight_saving_fails_job` has the same cause. `_PROCESS_START_TIME` (`data/index/spare_copies.py`) and `_START_TIME`
(`worker/user_code.py`, `state/variables/mapped_files.py`) compare file times with the wall clock at the process's start.

**Fix.** `state/variables/clock_readings.py` records the ranges that the wall clock has shown, after each step and at each test. Between two records it
accepts the range before a step of the clock and that after it. The tests of file times in `user_code.py` and `mapped_files.py` use the same ranges.

**Rejected.** Accepting every float near the present would lose a simulated time that starts at `time.time()`. Wrapping the clocks' functions would
give an exact answer, but would refuse a reading that was broadcast, and cannot cover `datetime.now`.

**Limit.** A clock that steps and returns within one training step leaves no trace, so a reading from between is named.

**Test.** `tests/unit/state/test_clock_readings.py`. The script holds. **Cost.** Four readings of clocks in each step.
