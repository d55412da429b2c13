# PyTorch: process group and loader

All figures are measured with PyTorch 2.13 over loopback, on a 32-core virtual machine whose load
average was about 100. Treat times as rough.

The first two sections describe the group on Gloo, which has since been replaced by one on the exchange
([defaults.md](defaults.md#the-process-group)). The same entry covers the loader's global generators.

## Sums that survive a resume

DDP rebuilds its buckets after its first iteration. A resumed run has a new DDP instance, so that
first iteration falls on another step. `experiments/ddp_sums.py` shows the effect on 4 ranks: with
Gloo's ring, 2,076 of 12,868 gradient elements differ between the first and second iteration on the
same input.

| Option | Result |
|---|---|
| `find_unused_parameters=True`, which disables the rebuild | Exact according to `reducer.hpp`, but only if every user remembers it. It remains possible with `ordered_sums=False` |
| A wrapper class or a communication hook | Not built: a plain `DistributedDataParallel(model)` would be silently inexact |
| Two all-to-alls with a sum in rank order, inside the group | Chosen: 0 elements differ, however DDP is constructed |

| Three medians each, alternating | 4 kB | 1 MB | 25 MB |
|---|---|---|---|
| Rank order | 1.52, 2.10, 1.99 ms | 4.07, 2.75, 2.98 ms | 37.1, 41.7, 42.1 ms |
| Ring | 2.11, 2.22, 3.27 ms | 4.32, 2.62, 3.52 ms | 24.8, 25.5, 24.4 ms |

Both move the same bytes. The 1.6x at 25 MB is probably the temporary buffer and the two passes over
it, which the ring overlaps with its transfers; it was not profiled. More than 4 ranks were not timed.

With `ordered_sums=False` in the DDP example, the fault test fails with different output, as it should.

## Unblocking a rank

DDP waits for its buckets in C++, where the worker's interrupt signal has no effect, and
`ProcessGroupGloo` does not implement `abort`.

| Option | Result |
|---|---|
| Let the agent kill the blocked worker | Costs `--failure-timeout` and an import on every survivor. Kept as the fallback during connection setup |
| A short Gloo timeout | Also ends steps that are just slow |
| Fail our future and abandon the Gloo operation | Unsafe: a paused peer that wakes would write into restored tensors |
| Let a 1 ms receive time out, on which Gloo closes all its connections | Chosen. From the verdict on a stopped peer to running again: 0.37 s with a spare |

A thread runs the collectives in order, so DDP still overlaps them with the backward pass. It marks
the rank as waiting while one is in progress. A hung rank has issued fewer collectives than its peers,
all of which complete, so it is the only rank that does not wait.

With a spare, that recovery first took 1.4 s. The first optimizer imports `torch._dynamo` (1.46 s), so
the integration now imports it in advance.

The first version leaked the store and the Gloo listener of each failed generation; the test that
lists listening sockets found it. An exception stored in a `torch.futures.Future` is invisible to the
garbage collector, and its traceback held the group. The future now holds only the message. Over 8
further faults with 24 MB of gradients, a survivor's descriptors and threads stayed constant. Its
memory grew from 418 to 547 MB, which looked like a second leak, but stayed at 289 to 338 MB with a
fixed `MALLOC_MMAP_THRESHOLD_`: it is the allocator's.

## StatefulDataLoader

Reading torchdata 0.11 showed four ways in which a plain `state_dict` round trip diverges:

- `iter(loader)` draws a base seed from the global generator, which a resume has just restored.
- A generator that the loader and its sampler share misses that draw after a resume, which changes
  the next epoch.
- The state of an exhausted loader resumes at the next epoch, which is wrong for a short rank.
- `StatefulDistributedSampler` applies a loaded position only at its next read. Until then it reports
  a stale one, and would apply the loaded one to the next epoch.

So the adapter keys all generators by epoch, saves the state before any read that may end the epoch,
and drains the loader when it resumes at an epoch boundary. The test resumes at every step, each time
from a snapshot of the previous resumed run.
