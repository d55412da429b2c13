# A tokenizer that seeded the global generator was accepted

- **Found by** the data tester, a model.
- **Symptom.** The prefetch thread reseeded the job's generator, and a recovery changed a step's draw with exit code 0.
- **Cause.** Draws were found by comparing states and repeating the call. A call that seeds ends in the same state each
  time.
- **Fix.** The worker wraps the seeding and restoring functions of `random`, `numpy.random` and `torch`. The wrapper
  knows its thread, so a call from the loader's user code counts as a draw, and is refused before it has an effect.
  Repeating suspect calls was rejected, because it cannot see a restore. PyTorch's other names are in
  [torch_seeding_not_detected](torch_seeding_not_detected.md). Jobs of rules version 1 log the call.
- **Test.** `tests/unit/data/test_global_draws.py::test_tokenizer_that_seeds_a_global_generator_is_refused`. The script
  passes.
- **Cost.** One context variable for each call of user code; not measured.
