# Resharding the state

A checkpoint has one snapshot for each rank. A job that resumes with another worker count needs a state for each new rank,
and no rank may read or hold the whole sharded state. The only workaround was `load_state(merge=True)` in every rank of a new
job, which holds the whole state in each of them and loses the input position.

## Where the new state is built

| Option | Result |
|---|---|
| A command converts the checkpoint before the launch | Rejected. Only the job knows its new mesh, and the job's functions need its code. It also writes the whole state once more. |
| Each rank calls `load_state_dict` with merged values | Rejected. It loses what the snapshot holds outside `state_dict`: aliases, gradients, changed attributes and FSDP2's views of its padded shards. |
| Each rank assembles a snapshot, and the ordinary restore applies it | Chosen. Every rule and refusal of a resume applies unchanged, and there is no second restore to keep exact. It costs one temporary copy of the rank's state. |

Every new rank starts from the structure of old rank 0, and no node changes its index. A value that a function computes is
removed from it. If that value is an initial object, its node becomes a reference, so a scheduler still finds its optimizer.

## What may be copied

Copying whatever is equal on all ranks needs no declaration, and is wrong: four ranks that have each counted 240 records
would become three that have counted 720 in all. So a value is copied only if PyTorch keeps it replicated, or if the job lists it.

The first plan compared digests. Checkpoints hold no digest for each key, so every old rank's bytes would have been read and hashed.
The ranks now compare byte ranges with those of old rank 0. That reads nothing where the checkpoint stores the bytes once, as for
a DDP model, and it cannot collide. Each new rank checks its share of the old ranks, and one `all_gather` gives all the same verdict.

A comparison of everything in a DDP model would refuse every model with batch normalization: each rank updates its running
statistics after the broadcast that begins the forward pass. The next broadcast overwrites them with rank 0's, so those are taken.

## The job's functions

| Option | Result |
|---|---|
| One function that gets all old states | Rejected. The keys that it covers are unknown until it has run, so a forgotten key keeps its initial value. |
| A function for each old rank that returns the pieces for each new rank | Rejected. It reads each old value once, but needs an all-to-all exchange of arbitrary objects and a second function to merge them. |
| A function for each key, with a lazy sequence of the old values | Chosen. `sum` is a complete function. A loop holds one old value at a time, and `read_rows` reads a range of an array. |

At first, every new rank therefore read the whole of a table that is partitioned by hash, and held the whole state of a ZeRO optimizer. `read_entries` now reads
single entries of a dict, so neither is needed for ZeRO or for a table of buckets. A flat dict of many keys is one packed array, and is still read whole, one old rank at a time.

The first resize of ZeRO with fewer parameters than ranks was refused. A function replaces those attributes of an optimizer that hold its tensors, and the local optimizer
of an empty partition holds none.

At first a function for a module replaced all of it, and silently reset the attributes that steps had changed. Those are now compared and
copied like a DDP model's, unless they hold its own tensors. For any other object, nothing tells an attribute from its copy in the `state_dict`. So its other changed attributes are [refused](bugs/reshard_resets_attributes.md).

The result passes through the snapshot's encoder and builder. A recursive assignment would have repeated their rules for arrays,
generators, sets and instances.

## Shards

PyTorch's placements divide `arange(length)` of each dimension, which gives each shard's runs of indexes. The intersections of old
and new runs are the byte ranges. The merge of `load_state` and the DCP export use the same code.

That was wrong for FSDP2 over tensor parallelism. `_StridedShard` and then `Shard`, in the order of the mesh, agree with FSDP2 only for
even shards. With 7 rows on a 3 × 2 mesh they give the last row to rank 4, while FSDP2 keeps it on rank 5. The merge of 0.4.0 failed there with a
`RuntimeError`. The later split is now applied first, and every shard's shape is checked against its placements.

Adam's moments do not exist when the job calls `worker.steps`, so nothing shows their new placements. Keeping the old placements on
the new mesh fails when a mesh gains a dimension or a split factor changes. They follow their parameter instead.

## Global generators

Copying rank 0's would give every rank the same dropout masks, and keeping the new process's would repeat the first steps' masks. So a generator
that differed is seeded from the digests of all old ones, the new worker count and the rank. PyTorch uses 32 bits of a seed, so
independent seeds would collide in about one of 8,600 resizes to 1,000 ranks (computed). The seeds are consecutive instead.

A generator that only groups of ranks share is refused until the job names the new groups ([the bug](bugs/resize_reseeds_shared_generator.md)).

## The DCP export

`dcp.save` of the merged state is three lines, and holds the whole state in one process. The export writes each rank's shards as
DCP chunks instead, so it holds one rank at a time. That uses DCP's private `_StorageInfo`, which is part of every `.metadata` file.

## Time

[experiments/resharding_time.py](experiments/resharding_time.py) saves FSDP2 with Adam on 16 ranks of 400 MB, in 192 unevenly sharded DTensors. It then alternates a
cold restore, a resize to 12 ranks, and `dcp.load` of the exported state on 12 ranks, and checks every element. All files start outside the page cache, on one
disk that gave about 1.8 GB/s in the instrumented run below, or 3.5 s for one pass. The runs had 16 of the 32 cores of a Xeon whose load average was 65 to 180, from other work. Another large benchmark overlapped the first three rounds. So they are rough.

| Measured seconds after the job's set-up | Runs |
|---|---|
| Cold restore | 4.2, 4.0, 4.0, 4.9, 5.0, 5.1, 5.4 |
| Resize | 7.8, 7.5, 11.2, 6.6, 13.4, 12.8, 18.1 |
| DCP, with the `get_state_dict` that allocates Adam's state | 7.1, 5.7, 7.3, 6.4, 8.0, 6.1 |
| The same runs, `dcp.load` alone | 5.1, 4.3, 4.8, 4.8, 5.5, 4.1 |

The targets were twice a cold restore, and no longer than DCP. Three of seven runs met the first, and none the second: the resize took 1.04 to 2.1 times as long as
DCP with `get_state_dict`. The cold restore's download begins during the job's set-up, which this table does not count. From the launch, the resize took 0.8 to 1.6 times as long as it.

On an idle 32-core AMD EPYC VM, three alternating rounds gave:

| Measured seconds | After the set-up | From the launch |
|---|---|---|
| Cold restore | 2.9, 1.9, 2.0 | 7.4, 6.7, 6.7 |
| Resize | 4.6, 4.5, 4.6 | 9.4, 8.7, 9.2 |
| DCP, with `get_state_dict` | 3.5, 3.4, 3.3 | 7.2, 7.1, 6.9 |

From the launch, the resize takes 1.3 times a cold restore, and after the set-up 1.6 to 2.4 times. It took 1.3 times as long as DCP either way. The export took 21 s.

One instrumented run, before [the digests passed through the page cache](resizing.md#time), took 9.2 s. The block digests took 3.6 s, the plan 0.3 s, the range reads 3.5 s and the
restore of the assembled snapshot 0.6 s. A worker used 1.3 s of CPU time. DCP reads its files once, and has no checksums, network or encryption.

- Fetching the digests in a thread during the job's set-up gave 10.7, 6.1 and 10.2 s beside 7.8, 7.5 and 11.2 s, and was dropped at first.
- Reading straight into the live tensors would save at most the 0.6 s of the restore. It was not built.

The DCP export of these 6.4 GB took 63 s in one run, in one thread.

### The range reads

Time stamps on 32-core EPYC VMs without other work showed that the disk was not the longest phase. Each row is three rounds on its own VM, except that the last two shared one.

| Measured seconds | Range reads | Resize, after the set-up | DCP | Cold restore |
|---|---|---|---|---|
| The digests are fetched during the set-up | 3.0, 2.6, 2.5 | 5.1, 4.4, 4.3 | 3.9, 3.3, 3.4 | 3.5, 2.6, 1.9 |
| Also, a thread maps the new snapshot's pages meanwhile | 2.4, 2.4, 3.0 | 4.5, 4.6, 6.5 | 3.5, 3.2, 4.7 | 3.2, 1.9, 2.5 |
| Also, one request for neighbouring ranges, and 8 threads instead of 32 | 2.0, 1.7, 1.6 | 4.0, 3.7, 3.6 | 3.1, 3.1, 3.1 | 2.9, 1.9, 1.8 |
| **The same without the mapping of pages** (chosen) | 1.6, 1.6, 1.6 | **3.4, 3.4, 3.3** | The same | The same |

**After the set-up, the resize takes 1.1 to 1.9 times a cold restore, and 1.07 to 1.09 times DCP with `get_state_dict`.** `dcp.load` alone took 2.2 s. From the launch it takes
9.5, 9.1 and 8.8 s, beside 8.8, 7.3 and 7.3 s for a cold restore and 7.4, 7.1 and 6.9 s for DCP, whose processes finish their set-up 1.8 s earlier.

- The early digests hide as much of the disk's 1.4 s as the set-up lasts, which is 0.5 s here.
- My guess was page faults: a profile of 3 ranks had half of the reads' CPU time in the first touch of huge pages, which a hypervisor must back. Mapping them early in shared
  memory gained nothing at full size. [resize_prefault.patch](experiments/resize_prefault.patch) restores that variant, which always ran before the chosen one in a round.
- The cost was in requests. Each range took three, two of them for its partial blocks, and every system call passed the GIL between 32 threads. For 4 to 3 ranks of 400 MB, on 4 busy cores and
  measured once each, the reads took 1.21 s. Joined requests alone gave 0.85 s, 8 threads alone 1.17 s, and both 0.60 s.
- Fewer threads keep 8 requests of up to 4 MiB in flight. That was not timed over a real network.

What remains is 0.9 s for the disk, 0.2 s for the plan, 1.6 s for the ranges, 0.25 s for the restore and 0.3 s until the first batch. The phases do not overlap, because no byte is
read before its digest is known. Overlapping the disk with the ranges would give about 2.5 s (projected). DCP has no digests, and no sockets.
