# An extension was refused because a global had an attribute's name

- **Found by** the tester of the input fixes, a model.
- **Symptom.** Raising the global `T` counted as an edit of a `GeneratedDataset` whose function used `WEIGHTS.T`. A
  changed docstring was refused too, and a lazy parameter raised.
- **Cause.** The function's digest looked up all of `co_names` among the globals.
- **Fix.** Only the operands of `LOAD_GLOBAL` and `LOAD_NAME` count. The docstring is left out, and a value that cannot
  be read counts by its class.
- **Test.** `test_edit_that_does_not_reach_the_function_of_a_generated_dataset_is_accepted`, except for the lazy
  parameter. The script holds.
- **Cost.** None.

**Since then,** the digest and its tests [were deleted](generated_dataset_edit_accepted.md).
