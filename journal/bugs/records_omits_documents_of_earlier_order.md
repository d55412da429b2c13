# `records --id` denied a packed document's use in an earlier order

- **Found by** the tester of the library and its input, a model.
- **Symptom.** It printed `was found in no step` for a document of step 0.
- **Cause.** A packed document's steps are found from checkpoints, and none of that order was retained.
- **Fix.** The command names the steps that it could not search, and then makes no claim of absence. Their documents cannot be recovered
  without running `tokenize`.
- **Test.** `test_steps_of_an_earlier_order_without_a_checkpoint_are_named_as_unsearched` in `tests/unit/data/test_input_history.py`.
- **Cost.** None.
