# The export of a fit with `WeightAveraging` lacked the average

**Found by** the field tester, a model. The export had -0.1228, where the module after `fit` had -0.0922.

**Cause.** The final checkpoint committed before `on_train_end`. Any end hook of either adapter had the same effect, and so had `load_best_model_at_end`.

**Fix.** The final checkpoint also holds the weights that the end hooks have changed. See [end-hooks.md](../end-hooks.md).

**Cost.** One more copy of the state in memory while the end hooks run. A failure in them repeats the steps since the last checkpoint.

**Test.** All cases of `test_job_equals_its_framework_alone`. `test_export_fails_if_the_end_hooks_leave_weights_that_cannot_be_saved`.
