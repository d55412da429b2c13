# An evaluation over the training loader got internal tuples

- **Found by** the tester of the clients, a model.
- **Symptom.** With `persistent_workers=True`, `for inputs, labels in loader` in a step got `ProcessBatch` items.
- **Cause.** `iter(loader)` reset and reused the processes of Stepmark's own pass, which wrap the collator.
- **Fix.** A reset of that iterator gives the loader a new one instead. Stepmark's iterator is put back before each read
  and `state_dict`, so the evaluation does not move the saved position either.
- **Test.** `tests/cluster/pytorch/test_loader_epochs.py::test_evaluation_may_iterate_over_the_training_loader`. The
  script passes.
- **Cost.** The evaluation starts its own processes each time.
