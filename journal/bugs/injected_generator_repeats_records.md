# `TorchLoader` replaced a sampler's `generator=None`

- **Found by** the PyTorch tester, a model.
- **Symptom.** With a seed for each rank, the shares of a custom distributed sampler overlapped: 47 of 64 distinct
  records.
- **Cause.** `None` was assumed to mean the global generator, and was replaced by one with this rank's seed.
- **Fix.** If a loader has a user's sampler, no sampler gets a generator. That alone would break a sampler for which
  `None` does mean the global generator, because ranks with equal seeds drift apart as they draw. So PyTorch's key for
  such a loader's epochs is `torch.initial_seed()`, which the cursor stores as `order_seed`.
- **Test.** `tests/cluster/pytorch/test_loader_epochs.py::test_shares_of_a_sampler_without_a_generator_do_not_overlap`.
  The script passes.
- **Cost.** None.
