# A test of four late fixes

A tester, a model, read 1cfa954a, 8af80c02, f64cb24f and 7e7d4631, and ran small jobs on real processes. Each stopped at step 6 of 12,
and was compared with an uninterrupted run. Each case ran once.

| Fix | Jobs | Result |
|---|---|---|
| Values that a resize drops, from 2 to 3 workers | Functions that restore a change on one rank, or replace an optimizer | [Three regressions, fixed](bugs/reshard_refuses_change_restored_on_one_rank.md) |
| | 51 constants beside a parameter in 6 kinds of container; recurrent, pruned and normalized layers; ZeRO. From checkpoints of 0.4.0 and 0.5.0. | Exact |
| | An added group, a reset optimizer, tied weights. From checkpoints of 0.5.0. | Exact |
| | A function that drops a changed count | Refused by name |
| | A plain SGD in an attribute, whose rate each step assigns | Exact on 0.5.0, and now refused, which is that fix's [recorded cost](bugs/reshard_resets_inner_optimizer.md). If only one step assigns it, 0.5.0 has wrong weights. |
| | A scheduler in `reshard` | [Refused, as in 0.5.0](bugs/reshard_names_optimizer_of_scheduler.md) |
| A deleted key | Deleted alone, before a layer is shared, and before a shared one is moved | Exact |
| A finalizer that removes a hook | Three guards in each step, with the collector disabled | Exact. A checkpoint of 0.5.0 has the garbage's hooks, and both releases refuse it. |
| The fork server, on Python 3.14 | A loader process with three global generators and TorchScript, a pool, and two threads. From a checkpoint of 0.5.0. | Exact |

## Leads, by reading

- A resize is still refused if a function correctly restores an attribute to its initial value on every rank.
- A pool whose initializer sets a thread count or `RLIMIT_AS`, in a file that does not import PyTorch, now starts with PyTorch and NumPy loaded, as in a plain script.
