# `TorchLoader` omitted `set_epoch` for nested samplers

- **Found by** the PyTorch tester, a model.
- **Symptom.** With `sampler=BatchSampler(DistributedSampler(...))`, every epoch had the same order.
- **Cause.** Only `batch_sampler.sampler` was followed.
- **Fix.** Each epoch searches the attributes of samplers and datasets, at any depth. An object that has `set_epoch` is
  responsible for what it holds, except for its `sampler`, and outer objects are called last, so a wrapper that forwards
  another number still decides. Jobs of rules version 1 keep their order and log the classes.
- **Test.** `tests/cluster/pytorch/test_loader_epochs.py::test_nested_objects_get_their_epoch`, and
  `tests/fixtures/test_stored_rules.py`. The script passes.
- **Cost.** None.
