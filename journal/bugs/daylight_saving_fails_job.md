Status: fixed

# The end of daylight saving time fails a healthy overnight job

**Found by** the limits tester, a model.

**Trigger.** The loop updates `last_report_time = datetime.now()` now and then, and the local offset falls by an hour during the run. The script
schedules that through `TZ`.

**Symptom.** At the next checkpoint every `node` exits 1: `no checkpoint holds the value of last_report_time`. The same command is refused again; only
edited code and `--allow-change code` resume it.

**Cause.** `is_clock_reading` in `state/variables/exemptions.py` converts a naive `datetime` with the current offset, and requires `first_reading <=
value <= clock()`. An earlier reading is now in the future, so `VariableBaseline.needs_digest` (`check.py`) compares it and names it.

**Elsewhere.** A backward step of the wall clock does the same to `time.time()` readings (`clock_step_fails_job`). In spring, a reading falls before
`first_reading` if the process is under an hour old. `state/snapshot/settings.py` (`_is_replaced`) and `attributes.py` use the same test.

**Fix.** A naive `datetime` is converted with each offset that the process has seen, and compared with the [recorded ranges](clock_step_fails_job.md).

**Test.** `test_local_times_stay_exempt_after_a_change_of_daylight_saving_time`. The script holds.
