# A job failed in the first epoch that was shorter than epoch 0

- **Found by** the PyTorch tester, a model.
- **Symptom.** A token-budget sampler gave "the loader ended at step 87, before its len() of 30".
- **Cause.** `len(loader)` was read once.
- **Fix.** It is read again when the loader ends early. Calling it in every epoch could change a sampler's variables,
  which stored cursors digest. The `state_dict` of an exhausted loader is never used for a seek.
- **Test.** `tests/cluster/pytorch/test_loader_epochs.py::test_epoch_may_be_shorter_than_the_first`. The script passes.
- **Cost.** None.
