Status: open

# Some changed schedules keep the saved rate until their next step

**Found by** the fixer of [extended_schedule_keeps_zero_rate](extended_schedule_keeps_zero_rate.md), a model.

**Cause.** If a chained scheduler, a subclass or the loop contributes to the rate, it does not follow from the function. If the
function reads `state`, only its digest shows a change. That omits arrays, and earlier releases stored none.
The same holds for a new length of a `CosineAnnealingLR` or the like, whose later rates all derive from the saved one.

**Attempt.** Recomputing the rate of every function that reads `state` changed the bits of a job with an unchanged function.

**Test.** `test_extended_chained_schedule_applies_at_the_first_step` and
`test_extended_chained_cosine_schedule_has_a_positive_rate`, which are expected to fail.
