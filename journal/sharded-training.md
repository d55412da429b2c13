# Sharded training

`fully_shard`, device meshes, functional collectives and `torch.compile(DDP(model))` failed with
`ProcessGroup name not set`. DTensors and `ZeroRedundancyOptimizer` could not be saved, and PowerSGD hung.
DDP steps of distilgpt2 on 3 ranks took 1.10 to 1.24 times Gloo's.

## State

| Problem | Options | Choice |
|---|---|---|
| Saving a DTensor | `full_tensor()` is a collective, and stores the model once for each rank. | Save the local tensor and its layout. Readers merge, with PyTorch's own placements applied to index vectors. |
| `state_dict` frees FSDP's gathered parameters, so after an evaluation a snapshot changes the next step's collectives. | Leaving all-gathers out of the replay check would hide that, but parameters gathered before an optimizer step would still be stale in one run only. | Free them after every step. |
| Unreduced gradients belong to gathered parameters, which a new process lacks. | Refuse checkpoints between microbatches. | Restore them as `unsharded_accumulated_grad`, to which FSDP adds the next gradient. |
| ZeRO's `state_dict` needs a consolidation, which is a collective. | | Save the local optimizer's entries under their global indexes. |
| PowerSGD's state is indexed by bucket, and each new process regroups its buckets after one iteration. | Restoring the order in which gradients became ready: the reducer has no setter for it. | Regroup before the first step, in parameter order. This gives up overlap, for hooks with a state only. |

The options that were not chosen were rejected from PyTorch's source, and not built.

## Collectives

On 3 ranks, the hypercube moves a whole tensor three times in a row through rank 0. Now each rank sends each
share to its owner, in chunks of 1 MiB. The owner adds the terms over the hypercube's tree, so the bits are
those of earlier runs. The cost is a connection for each pair of ranks, as in Gloo. Groups of more than 9
ranks were not run.

A future's callback runs on the collective thread, so one that waited for another collective deadlocked. A
second thread for callbacks would make the order of collectives a race. Such a collective now runs inline,
which gives the same order whether or not the future was done when the callback was attached. Synchronous
collectives run inline too. The gains of the two changes were not measured separately.

With group names in place, `torch.compile` still failed at step 1: it traced the group's Python methods when
the C++ reducer called them. They are now excluded from compilation.

## Step times

Measured with `experiments/step_times.py` over loopback, on an otherwise idle 32-core AMD EPYC virtual
machine, with the replay check on and no snapshots. Each cell is Stepmark's time over that of `torchrun` with
Gloo, in ms. The two distilgpt2 cases ran at the same time. The target is 1.05.

| Case | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| FSDP2, distilgpt2, 4 ranks | 4929/5549 = 0.89 | 4558/4735 = 0.96 | 4456/4744 = 0.94 |
| FSDP2, small, 4 ranks | 177/209 = 0.84 | 178/241 = 0.74 | 197/219 = 0.90 |
| DDP, distilgpt2, 3 ranks | 3745/3522 = 1.06 | 3363/3300 = 1.02 | 3536/3400 = 1.04 |
| DDP, small, 3 ranks | 116/113 = 1.03 | 126/107 = 1.18 | 138/126 = 1.10 |

DDP on the small model misses the target, and the cause is not known. On a loaded machine, rank 0 used 150 ms
of CPU time for each step against Gloo's 145 ms, with fewer page faults, so most of the gap is probably
waiting. Untested candidates are the barrier at the end of each step and the last bucket's all-reduce.

An earlier measurement ran four cases at a time, with local snapshots on and a warm-up that overlapped the
standbys' imports. On 3 and 4 ranks it gave 1.05 to 1.22 (DDP, small), 0.91 to 1.12 (DDP, distilgpt2) and
0.91 to 1.06 (FSDP2, small). The guess that those imports explained the whole gap was wrong.

## Recovery

On the same machine, `experiments/ddp_recovery_time.py` measured 0.30, 0.31 and 0.36 s from a worker's SIGKILL
until all 4 ranks of the small DDP job had started a step. The standbys were ready.

## On real machines

`examples/fsdp_language_model.py` ran 60 steps with 8 ranks and one spare on nine two-core VMs, with a checkpoint every
10 steps. Every library was restricted to AVX2, so that all processors give the same bits. The machine of rank 4 was
destroyed at step 32, and the job resumed from step 30 on the spare. All 11 exported files, the 8 ranks' states and
the merged weights, have the SHA-256 of a run without faults.

A first attempt destroyed the spare by mistake, which only tested the loss of a storage node. Its files matched too.
