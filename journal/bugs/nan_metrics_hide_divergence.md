# Eight metrics that were always NaN hid a divergence

**Found by** the tester of the operator's tools, a model. The loss became NaN without a warning, and no checkpoint before it was kept.

**Cause.** A rank ignored a metric while eight others lasted. The leader likewise ignored every value after the first that had no pin.

**Fix.** A rank follows every name, and reports one for each step in which some began, up to the 32 oldest and 32 newest steps. The leader reports
them all, and always pins the first sum.

**Test.** `tests/unit/coordinator/test_non_finite.py`: `test_metrics_that_are_never_finite_hide_no_other_metric` and the one after it.

**Cost.** Up to five pins instead of four, and four retained checkpoints without a pin instead of one.
