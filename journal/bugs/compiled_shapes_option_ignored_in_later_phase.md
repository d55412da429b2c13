# `torch.compile<shapes>` had no effect in a later phase

- **Found by** the tester of the library and its input, a model.
- **Symptom.** The error advised the option that the job already had.
- **Cause.** The first loop changed Dynamo for the rest of the process.
- **Fix.** Each loop undoes the previous one's changes.
- **Test.** `test_later_phase_may_keep_the_defaults_of_pytorch` in `tests/unit/worker/test_compiled_shapes.py`.
- **Cost.** None.
