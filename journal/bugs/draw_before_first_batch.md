# A seed or draw between `worker.steps` and the first batch changed a resumed job

- **Found by** the tester of the worker, a model.
- **Symptom.** The output differed from step 14 on, with exit code 0.
- **Cause.** The restore set the global generators inside `worker.steps`, so the code after that call was applied to
  them twice.
- **Fix.** They are set again at the first request of a batch, unless the checkpoint is of step 0. For a change of `state`
  itself, see [state_changed_before_first_batch](state_changed_before_first_batch.md).
- **Test.** `tests/cluster/acceptance/test_input_changes.py::test_seed_between_steps_and_the_first_batch_applies_once`.
  The script passes.
- **Cost.** None.
