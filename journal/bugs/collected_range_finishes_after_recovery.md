Status: open, not attempted.

# `list(worker.steps(state, range(n)))` finishes with the initial state after one failure

**Trigger:** the job collects all steps, and its worker is killed while it works through the list. All its real work lies in that window, because the final commit takes place at once.

**Expected:** the `UsageError` that the run without a failure gets.

**Observed:** exit code 0 with `total 0` instead of 231.

**Cause:** `StepLoop` creates `IdleSteps` only if nothing was restored, and no checkpoint records that all steps were idle. The recovery gets an empty list.

**Repeated:** at least 2 runs, all failed. **Control:** without the kill the job is refused.

**Found by** the tester of the later fixes, a model. **Test:** `collected_range_finishes_after_recovery.py` below `tests/known_bugs`, which is expected to fail.
