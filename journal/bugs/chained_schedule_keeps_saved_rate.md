Status: open

# Some changed schedules keep the saved rate until their next step

**Found by** the fixer of [extended_schedule_keeps_zero_rate](extended_schedule_keeps_zero_rate.md), a model.

**Cause.** If a chained scheduler, a subclass or the loop contributes to the rate, it does not follow from the function. If the
function reads `state`, only its digest shows a change. That omits arrays, and earlier releases stored none.

**Attempt.** Recomputing the rate of every function that reads `state` changed the bits of a job with an unchanged function.

**Test.** `test_extended_chained_schedule_applies_at_the_first_step`, which is expected to fail.
