# Short commits

## Problem

The targets at 400 MB on two-core VMs are C = 0.3 s and an effective L of 15 s. Release 0.4.0 had 0.49 s and 33 s with 8+2, and
[32+8 made C worse](wide-codes.md#on-44-machines): it delayed the exchange by 0.85 s for each checkpoint, not 0.32 s.

At p = 1, 0.1 s of C costs as much as 13 s of L, so C came first. Every stream had its own credit, and up to 1 MiB in transit. With 40
streams that is 40 MB for each machine, or 0.2 s at the 200 MB/s that these VMs move. The guard closes the gate only 50 ms before the
exchange. In the logs of that run, single exchanges during an upload took 0.1 to 0.26 s instead of 0.04 s.

## Windows

| Question | Rejected, by reasoning | Chosen |
|---|---|---|
| How to shorten the queues | Chunks of 128 KiB: [small sends cost more](upload-pacing.md). A fixed few streams at a time: one closed gate stops them. | One window for all streams of a machine, at each end |
| Its size | A constant: a small one idles the link, and a large one is still queued at the exchange | 3 chunks, plus what drains before the guard |
| How a sender learns of an arrival | `SIOCOUTQ`: it has no event, and omits what the holder has not read | The credit acknowledges the chunk, also while the gate is closed |
| A holder's credits to busy senders | A request from the sender: a further message and round trip for each chunk | The credit stays valid, but leaves the window after 25 ms. A stream that delivers keeps its slot. |
| Parity | All parity streams advance together, so they need 8 credits at once and send 4 MiB | Separate streams, with up to 32 MiB encoded ahead |

## On 68 machines

One job of 450 steps **measured** three variants in rotation, with `experiments/window_variants`. It had 64 ranks of 400 MB on 68 two-core
VMs, the default placement (18+6 in weighted sets), and requested checkpoints 13 s after each commit. Steps took 1.7 to 2.8 s. The hosts
were noisy: the slowest machine kept changing, and the leader moved a rank twice. The table omits the uploads that those moves cut short.
Times are seconds, with 95% intervals.

The leader's machine was not collected at the end. So the last 8 commit times are rebuilt as the last traced byte plus 1 s (0.5 to 1.1 s
in the first 10), its rank is missing from the step times, and **the job's output was not checked**.

| | No windows, 32 s | Windows, 32 s | **Windows, 44 s, no pause in the guard** |
|---|---|---|---|
| Checkpoints | 5 | 6 | 5 |
| Delay of the exchange | 0.44 ± 0.35 | 0.26 ± 0.20 | 0.12 ± 0.18 |
| Delay of the mean rank | 0.09 ± 0.11 | 0.26 ± 0.16 | 0.08 ± 0.07 |
| C | 2.6 ± 3.7 | 2.7 ± 2.1 | 1.7 ± 1.5 |
| L | 33 | 33 | 45 |
| Mean time until a rank has sent all 24 streams | 25 | 27 | 27 |
| Until it has sent 18 | 19 | 21 | 19 |
| MB that the worst rank sent during its steps | 350 | 387 | 367 |

**Both targets are missed:** C is about 2 s on these machines, and the effective L is 27 s. No difference between the variants is outside
its interval. The third was chosen because it is the best or equal in all delays, agrees with the simulation below, and deletes the
rule for the guard. Its two changes were not measured apart. The windows alone may save 0.2 s of the exchange, and nothing visible of C.

- **I blamed the queues, but most of C is the slowest rank's own sending.** The 105 steps whose last rank sent during its work (54 MB on
  average) took 0.24 ± 0.05 s longer than a quiet step, and the other 208 took 0.06 ± 0.02 s longer. The second half of a schedule cost 1.7 ± 0.7 s, and the
  first 0.7 ± 0.4 s. That is up to 4 times the 0.57 s for a part that the simulation assumes. A slow machine is also more likely to be selected
  here, so the figure is an upper estimate.
- **One or two holders of each set decide when its ranks finish.** They are machines that have slowed since the weights were computed.
  The median holder's streams ended after 16 to 22 s, and the slowest one's after 26 to 32 s.
- The windows did not make the uploads faster, although the parity streams of the old sender ended 5 s after its data streams.

## The schedule

Since a recovery finishes the open attempt, a lost machine discards a snapshot only until its own part is durable.
`experiments/gated_replay.py` **simulated** the schedules again with the mean of that time, for senders that move 200 MB/s
while they wait. It takes the holders to be free, and omits the cost of finishing an attempt.

| Steps without a minimum rate, and with it | C | L | Mean time until sent | Lost time by L | By the mean |
|---|---|---|---|---|---|
| 0 and 6: slow ranks start at once | 0.64 | 22 | 9 | 1.36% | 1.24% |
| 0 and 12 | 0.46 | 34 | 10 | 1.31% | 1.09% |
| 6 and 6, as in 0.4.0 | 0.39 | 35 | 11 | 1.25% | 1.03% |
| 9 and 9 | 0.30 | 46 | 11 | 1.25% | 0.92% |
| 12 and 12 | 0.27 | 52 | 11 | 1.27% | 0.88% |

**Starting the slow ranks at once loses.** Their bytes cost the same at any rate, but each wait that they skip would have carried
some for nothing. So with local snapshots the limit is now 48 s, not 36 s, unless that would keep checkpoints further apart. The leader
also compares gated and paced uploads by the mean time. The price is a later commit, which several simultaneous losses may discard.
[A model](gated-duration.md) now chooses the duration, up to 48 s.

## Commits of gigabytes

`python journal/experiments/large_commit.py DIRECTORY 2x4 PYTHON...` **measured** one unpaced commit of `stepmark run` in a 3+2 code, and then
the disk's limit: a direct write of as many bytes, and their read-back. All processes shared 4 cores and one disk of a host with a load
average of 50 to 85, so the limit itself varies. Each entry is one run, in seconds.

| State | Version | Commit | Limit | Ratio |
|---|---|---|---|---|
| 2 ranks of 4 GB | 0.4.0 | 18.8 | 15.7 | 1.20 |
| | With the seal in one thread | 16.7 | 15.5 | 1.07 |
| | With a pipelined sender | 16.4 | 14.4 | 1.13 |
| 1 rank of 14 GB | 0.4.0 | 27.2, 34.1 | 26.1, 32.7 | 1.04, 1.04 |
| | With the seal in one thread | 30.7, 30.7 | 23.6, 24.1 | 1.30, 1.27 |
| | **With the seal in several threads** | 26.8 | 22.9 | 1.17 |

Two ranks are bound by this disk. One rank is bound by its agent, which takes these CPU seconds for each GB: 0.12 for the seal, 0.14 for
the stripe's copy, 0.42 in pyeclib, 0.18 for digests, and the rest of about 1.4 in its sockets.

One rank of 16 GB was **measured** later on an idle 32-core AMD EPYC VM, in alternating runs. Release 0.4.0's first run exceeded the 110 s that each had.

| Version | Commit | Limit | Ratio |
|---|---|---|---|
| 0.4.0 | 33.6, 32.9 | 29.8, 28.7 | 1.13, 1.15 |
| d0741e67 | 28.8, 32.4, 31.3 | 32.7, 30.5, 35.0 | 0.88, 1.07, 0.89 |

Both meet the target of 1.25 on this disk, which writes about 1 GB/s. The measured limit varies by a fifth, so the ratios below 1 show no real margin.

**I expected a pipeline to halve that, and it gained nothing.** `experiments/pipelined_sender` hashes and sends each stream in another thread.
For 3 GB on a file system in memory it took 5.0 and 5.2 s, against 4.4 and 4.7 s. pyeclib holds the GIL, and the holders shared the
4 cores. There both are over 4 times the limit, so **one rank misses the target on a disk that writes more than about 1.7 GB/s.**

## Not built

| Idea | Estimate |
|---|---|
| An idle machine encodes for a slow rank | It saves that rank a quarter of its bytes, and its encoding. After the run above, that is the most promising next step for C. |
| A part counts as durable after `data_count` streams, or a lagging stream moves to another holder | Not tried. The first would shorten the mean time by about 8 s, as measured above. |
| Less CPU time in the gated sender | One **measured** run of `checkpoint_cpu`, changed to 18+6, on a loaded host: the agent takes 646 ms gated and 523 ms ungated, and the holders 502 and 393 ms. The difference is credits, and the sorting of streams in each round. Removing all of it would save under a tenth of the 2.2 to 4 s that these VMs spend in their sockets and tunnels. |
| Encoding during the steps, on the free core | The stripes take about a fifth of the sender's profile, and already run while it waits for credits. Only 32 MiB of parity may be ahead. |
