# `stepmark metrics` omitted the evaluation of `eval_on_start`

**Found by** the field tester, a model. It had three of four values of `eval_loss`, and lacked the final `train_loss`.

**Cause.** The adapter dropped the entries outside a step.

**Fix.** Both adapters share one forwarder. It logs the entries of the start hooks in step 0, and those of the [end hooks](../end-hooks.md) with the last step.

**Cost.** None.

**Test.** `test_job_equals_its_framework_alone` with `create_with_best_model`.
