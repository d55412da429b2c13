Status: open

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

**Test.** `tests/known_bugs/limits/clock_step_fails_job.py`, an expected failure. No fix has been tried.
