# Lazy connections, large groups and nested sums

## Problem

In 0.4.0, a `torch.distributed` group connected every pair of ranks at its first collective, with one thread for
each handshake. 16,384 ranks would need 134 million connections. `init_process_group` also gathered every
rank's address on every rank, so it waited for all ranks and moved a quadratic number of bytes.

## Addresses

An assignment has the addresses of the rank's hypercube peers. A large default group needs no others. A subgroup
or a `send` does, and only its own members take part, so the lookup cannot be a collective.

| Option | Cost (projected) | Verdict |
|---|---|---|
| Gather at the first collective | N addresses for each rank | Deadlocks if that collective is a subgroup's |
| Gather on a background thread | The same | Still quadratic, and connects at once |
| All addresses in each assignment | N² addresses from the leader | Moves the cost to the busiest process |
| Ask each rank on the path in turn | log2(N) short connections | Uses links that the job does not otherwise need |
| **Forward the request over the hypercube** | log2(N) + 2 short connections at most | Chosen. Each hop caches the answer. |

The lookup runs on the connector's client thread, so that thread's retries and aborts cover it. Meanwhile
`waiting_for` names the peer, not a forwarding rank. Listener threads answer, whatever the job's thread is doing.

The cost: `init_process_group` no longer serves a rank that opens a dataset alone before it. That rank now waits
for the others' next collective of `worker`, or for 30 s, as it always did after the call.

## Schedules

Every group first connects its hypercube. A group of up to 64 ranks adds the other pairs at its first direct
transfer, because a folded rank doubles the bytes on the hypercube's critical path (`sharded-training.md`). The ranks
compare their calls before that: a rank in another call would never connect, and the error would become a hang.

Larger groups use the code of `worker.all_reduce`, in passes of at most 64 MiB:

- `reduce_scatter` is its halving phase. The tree must add at distance 1 first, so the shares are packed in the order
  of their bit-reversed ranks. Halving from the highest dimension would need no copy, but changes the bits.
- `all_gather` is its doubling phase, after a round of headers in ascending order.
- `broadcast` scatters and gathers, and sends no rank a segment that it has.

## The cost of the hypercube (measured)

`experiments/collective_times.py`, on loopback and a shared 32-core Xeon VM with a load average of 24 to 54, so the cores
were oversubscribed and wall times are noisy. Each cell has three alternating runs in ms, as wall time / CPU time of a rank.

| 28 MB | Ranks | Direct | Hypercube |
|---|---|---|---|
| Sum | 7 | 49, 55, 55 / 48-54 | 95, 104, 117 / 58-65 |
| Sum | 8 | 53, 57, 59 / 51-56 | 71, 71, 203 / 57-65 |
| `reduce_scatter` and `all_gather` | 7 | 56, 57, 59 / 54-55 | 115, 122, 128 / 74-77 |
| `reduce_scatter` and `all_gather` | 8 | 65, 66, 198 / 58-62 | 87, 91, 96 / 78-79 |

| Forward and backward pass, 25 MB model | 0.4.0 | Now |
|---|---|---|
| DDP, 8 ranks | 82, 101, 91 / 89-100 | 85, 151, 91 / 93-97 |
| FSDP2, 8 ranks | 165, 171, 164 / 154-155 | 170, 212, 164 / 154-165 |
| DDP, 18 ranks, limit of 16 | 127, 133, 118 / 121-126 | 212, 154, 158 / 111-124 |
| FSDP2, 18 ranks, limit of 16 | 221, 222, 231 / 205-211 | 365, 327, 324 / 230-241 |
| DDP, 18 ranks, limit of 64 | 106, 106, 241 / 90-113 | 106, 103, 124 / 92-106 |
| FSDP2, 18 ranks, limit of 64 | 211, 213, 255 / 182-192 | 221, 224, 189 / 167-190 |

The first limit was 16 ranks, which was a wrong guess: it slowed 18 ranks by 16 to 66% to save 12 connections. The
limit of 64 is a judgement, and larger groups were not timed. Direct messages shrink as 1/N, so the gap should close
as groups grow. Overlapping a folded rank's transfers with the other rounds is the next thing to try.

## Bits and connections (measured)

`experiments/collective_bits.py` runs the four collectives on six dtypes and two sizes, with threads as ranks. These
runs had the limit of 16, so that more rank counts used the hypercube.
Its digests equal 0.4.0's on 1, 2, 3, 5, 8, 13, 16, 17, 18, 24, 31, 32, 33, 47, 64, 129, 256 and 257 ranks. From 129
on, the reference is 0.4.0's `worker.all_reduce`, to stay within one process's descriptors. A real job of 18
processes with DDP, FSDP2 and a subgroup of 17 also ends with 0.4.0's bits. So does a job of sums on 18 ranks in
which one rank is killed and another is stopped.

| Ranks | Most connections of a rank, 0.4.0 | Now | Handshake threads for each rank, now |
|---|---|---|---|
| 16 | 15 | 15 | 15 |
| 17 | 16 | 5 | 3.9 |
| 64 | 63 | 6 | 6 |
| 256 | 255 (projected) | 8 | 8 |

## Nested sums

`worker.all_reduce` of dicts, lists and tuples is one collective. Its first rounds carry the structure and the
scalars. Then the arrays of each dtype are concatenated and summed, so the rounds grow with the dtypes, not the leaves.

- A digest of the structure in the header would save those first rounds, but could not name the leaf that differs.
  Scalars need them anyway, because the integer 0 takes the other ranks' dtype.
- Dicts are matched by key. Their order may differ between ranks, and each rank gets its own order back.
- Results are copied out of the concatenation, which takes the value's size in temporary memory. Views would keep
  all leaves alive together, and lack the alignment of a separate call's tensor.

Measured as above, on 8 ranks with 200 leaves: 1 MB takes 12, 12, 12 / 11 ms, against 129, 130, 140 / 89-93 ms in separate
calls. 100 MB gains nothing: 388, 433, 730 / 349-406 ms, against 387, 394, 443 / 333-355 ms.

## One large array (measured)

`worker.all_reduce` passed over whole halves of its array, which left the cache between the checksum, the copy and the addition. Above
1 MiB for each rank it now uses the chunks of the direct schedule, with the same bits. The target was Gloo's time.

100 MB on 8 ranks, on the loopback of an idle 32-core AMD EPYC VM. Each cell has three alternating runs, as medians of 11 calls in ms.

| | Before | Now |
|---|---|---|
| Gloo, which does not encrypt | 155, 153, 150 | 149, 149, 149 |
| `worker.all_reduce` under `stepmark run` | 274, 322, 246 | **204, 197, 197** |
| The PyTorch backend under `stepmark run`, unchanged | 188, 192, 210 | 204, 189, 226 |
| `worker.all_reduce` under `stepmark node`, on another VM | 495, 448, 512 | 481, 411, 466 |
| The same with `--trusted-network` | 329, 367, 365 | 257, 297, 335 |

That missed the target by a third without encryption, and by a factor of three with it. Each rank sends and receives 175 MB.
AES-GCM over those 350 MB costs 50 ms on a Xeon with VAES, and about 170 ms here. I expected the checksums to matter, but they cost
10 ms on that Xeon, and the result's page faults 15 ms. Gloo sums in place, and receives on a second thread.

A second thread is not built. Both threads would write `waiting_for`, which names the rank that hangs, and on the two-core machines
that the project targets it would take the uploads' core. Their network carries 175 MB in 700 ms, which hides all of these costs.

### Passes through memory

The finiteness check then added another pass. `experiments/large_sum.py` ran on a 32-core EPYC VM without other work, whose host had other
tenants. Each row keeps the removals above it. The cells are three runs, as medians of 7 calls in ms.

| 100 MB on 8 ranks | Wall time |
|---|---|
| Gloo | 300, 249, 262 |
| `worker.all_reduce` | 343, 326, 282 |
| The result reuses the memory of an earlier one | 321, 305, 301 |
| Without the finiteness check | 284, 302, 230 |
| Without the replay digests | 262, 243, 235 |
| Without the messages' checksums | 231, 234, 225 |
| Without the replacement of NaNs | 222, 232, 207 |
| Chunks of 512 KiB instead of 1 MiB | 216, 204, 196 |

Chunks of 256 KiB were slower than those of 512 KiB in all six comparisons. So the roofline is not arithmetic: with every check removed, the sockets' copies
of 350 MB for each rank and the additions still take about 200 ms, and each further read of the array from memory adds 15 to 25 ms. Three changes followed:

- A pass covers one consecutive slice of 4 MiB, instead of one chunk of each rank's share. So the digests, which need the elements in order, and the finiteness
  check read each slice while it is in the cache. Up to 4 ranks keep chunks of 1 MiB, because half of that would cost 2 ranks 20% on a link of 250 MB/s and 2 ms (computed).
- A result of 32 MiB or more reuses the last freed one. The process keeps that one buffer between calls.
- The arrays of a large nested sum use the same schedule. That was not timed.

Checking only the share that a rank reduces would need a flag in every schedule's messages, and the terms of a sum in place are gone by the time that
the flag arrives. It would not have helped the digests, either.

| Afterwards, on another such VM, medians of 11 calls | Wall time | CPU time of a rank |
|---|---|---|
| Gloo | 206, 200, 205 | 147, 143, 141 |
| `worker.all_reduce` | **210, 207, 215** | 195, 191, 192 |
| The PyTorch backend | 246, 234, 225 | 227, 214, 200 |

**`worker.all_reduce` takes 1.02 to 1.05 times as long as Gloo, and the backend 1.10 to 1.19 times.** The backend still reads its input twice before
the sum, for its checksum and the finiteness check. Encrypted links were not timed again. `collective_bits.py` gives 0.4.0's digests on 2, 3, 8 and 13 ranks.
