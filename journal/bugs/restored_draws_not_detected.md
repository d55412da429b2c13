# A transform that restored the global generator raced with the steps

- **Found by** the data tester, a model.
- **Symptom.** All 100 draws of the steps and 99 of 200 records were wrong, without a fault.
- **Cause.** The states before and after the call were equal, so the loader kept its prefetch thread.
- **Fix.** That of [seeded_draws_not_detected](seeded_draws_not_detected.md), with the same gap. A restore in the first
  batch turns prefetch off, and a later first one is a `UsageError`, as for a draw.
- **Test.** `tests/unit/data/test_global_draws.py::test_transform_that_restores_a_generator_runs_between_steps`. The
  script passes.
- **Cost.** None.
