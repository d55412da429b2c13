# `TorchLoader` misapplied a position that the job had loaded

**Found by** the client tester, a model. A job called `load_state_dict` on its `StatefulDataLoader` before `worker.steps`,
to continue another job's input. After an allowed change of the epoch's length, a resume skipped records of a later epoch.
With loader processes, an early snapshot raised `KeyError`.

**Cause.** torchdata applies a loaded position to the next iterator, which after a resume belongs to any epoch. It may
also skip the first batch of a loader process, which has that process's report.

**Fix.** The reader takes the position out of the loader, and applies it whenever it begins epoch 0. Until each process
has sent a report, a resume reads from the start of the epoch.

The first epoch does not know its offset, so from input rules 3 these are refused when the loader is opened:

- A map-style dataset ends before its `len()`, which was a `DataError`.
- `set_epoch(0)` replaces the `epoch` of a sampler or a stream, so the position refers to another order.
- A call of `state_dict` moves the position into an iterator, which `TorchLoader` discards. That iterator's own
  `state_dict` cannot replace it, because some samplers apply a position only at their next read.

A refusal of all loaded positions was tried and reverted, because a stream continues correctly from one.

**Test.** `tests/cluster/pytorch/test_loader_initial_position.py`.

**Cost.** A job with a map-style dataset must omit the first batches in its loop.
