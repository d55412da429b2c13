Status: fixed

# A loss that stayed NaN was reported as finite again

**Found by** a model that followed the manual's page on debugging. One rank's gradient was NaN in one step, so the weights and the logged
loss stayed NaN, while the later sums were finite. The only warning said "Later values were finite again, as after a loss scaler's overflow".
The right checkpoint was pinned.

**Cause.** The leader took every value of the sum's step for a consequence of that sum, also after the sum had ended.

**Fix.** An entry that has ended explains no other name that lasts. The warning also says that the *sums* were finite again.

**Test.** `test_metric_that_outlasts_the_sum_of_its_step_is_reported` in `tests/unit/coordinator/test_non_finite.py`.
