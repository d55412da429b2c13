# A DDP model with `weight_norm` could not be resized

- **Found by** the tester of the state's fixes, a model. It is a regression that no release had.
- **Symptom.** The error named no attribute.
- **Cause.** The rule of [resize_misses_module_values](resize_misses_module_values.md) tried to digest a weight that a hook computes.
- **Fix.** Such a weight is skipped, and any other value with a gradient function is named.
- **Test.** `test_weight_that_a_hook_computes_needs_no_declaration` in `tests/unit/state/resharding/test_module_values.py`.
- **Cost.** None.
