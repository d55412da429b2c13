# A shuffled validation loader began with its first order after a resume

- **Found by** a tester of the upgrade, a model, with Accelerate. The fixer of the inputs, a model, found it in new jobs too,
  and with `StatefulDataLoader(shuffle=True)` or `generator=`.
- **Symptom.** The replay check failed if a repeated step validated. Otherwise the later passes had other batches.
- **Cause.** These loaders shuffle with a generator of their own, or with Accelerate's count of passes. Neither was saved.
- **Fix.** A snapshot stores those that the loop has changed, as `loader_values`.
- **Test.** `test_shuffled_loader_has_the_orders_of_an_uninterrupted_run` in `tests/unit/state/test_validation_loaders.py`.
- **Cost.** 5 KB in each snapshot for each reference to such a generator.
