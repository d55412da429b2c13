# Where C goes on one machine

The targets with 2 cores per worker are a C of at most 50 ms, half the C and R of PyTorch's `async_save` with
`torchrun` (the peer), and a pause below one plain copy. **No change tried here improved C or the pause**
beyond the noise. [Write tracking](snapshot-pause.md#write-tracking) later did, and [recovery.md](recovery.md)
removed the slow mode of R.

Figures are measured on otherwise idle 32-vCPU AMD EPYC VMs, a fresh one for each group of runs: 8 workers of
400 MB and 8 storage nodes (a 6+2 code) that share the workers' cores and one disk. Steps are shorter than the
standard 2 s, to get more checkpoints. Times are in ms unless marked. Lost time is projected.

```sh
python -m journal.experiments.single_machine --plain --cores-per-worker 2 --storage-nodes 8 \
    --step-seconds 1.2 --checkpoint-steps 3 --checkpoint-count 4 --steps 28 --fault kill --seed SEED
```

## The peer and the baseline commit

Three alternating runs each, in order, with 1.2 s steps and 5 checkpoints (the peer: 4). The interval is so
short that uploads are in effect unpaced. The peer's R comes from separate runs with 0.8 s steps. The peer writes
one local copy; Stepmark sends and stores 1.33 times the state.

| | Peer | `baseline` | `574785b` | The same, 32 MiB threshold |
|---|---|---|---|---|
| Pause, median rank | 96, 98, 105 | 70, 66, 77 | 67, 65, 77 | 76, 73, 74 |
| Pause, slowest rank | 105, 108, 115 | 98, 98, 109 | 88, 106, 107 | 101, 101, 124 |
| Median pause / plain copy | | 1.28, 1.02, 1.13 | 1.27, 0.69, 1.17 | 1.02, 1.47, 0.92 |
| C, raw | -36, 100, 162 | 100, 120, 119 | 122, 69, 163 | 136, -14, 230 |
| C, drift-corrected | 66, 82, 143 | 89, 108, 96 | 119, 94, 122 | 103, 63, 158 |
| L (s) | 0.92, 1.08, 1.27 | 1.33, 1.48, 1.82 | 1.39, 1.65, 1.64 | 1.41, 1.61, 1.86 |
| R (s) | 4.18, 3.34, 4.59 | 0.42, 0.47, 0.44 | 0.47, 1.83, 2.07 | 0.42, 1.98, 2.10 |
| Lost time (%), raw C or the pause | 0.47, 0.47, 0.60 | 0.45, 0.50, 0.50 | 0.49, 0.39, 0.58 | 0.52, 0.40, 0.69 |
| Peak memory of a slot (MB) | | 1,734, 1,756, 1,334 | 1,347, 1,347, 1,335 | 1,347, 1,346, 1,333 |

C does not differ between the four beyond the noise. R has two modes, and only the newer commit showed the slow
one. Each run had its own fault seed; the next section repeats the comparison with equal seeds.

## The two modes of R

**The slow mode is no regression: it is a kill during an upload, and `baseline` has it too.** `baseline` and
`76eb7f4` ran alternately, three times each, with seeds 1 to 3 and a timer around the restore's functions:

```sh
stepmark bench --workers 8 --storage-nodes 8 --cores-per-worker 2 --fault kill --step-seconds 0.4 \
    --checkpoint-steps 4 --checkpoint-count 0 --fault-count 5 --seed SEED
```

A 47 s timeout ended each run after 3 to 5 faults, so the output is unchecked. Uploads fill most of this short
interval, so most faults hit one. Times are in seconds, as the median and the range.

| | `baseline`, no upload | `76eb7f4`, no upload | `baseline`, upload | `76eb7f4`, upload |
|---|---|---|---|---|
| Faults | 3 | 5 | 9 | 7 |
| R | 0.67 (0.53-0.75) | 0.72 (0.56-0.78) | 1.32 (0.51-3.83) | 1.35 (1.28-1.89) |
| Detection | 0.23 (0.06-0.29) | 0.18 (0.06-0.29) | 0.08 (0.03-0.30) | 0.08 (0.03-0.26) |
| From there to the assignment | 0.02 (0.01-0.02) | 0.02 (0.01-0.02) | 0.38 (0.02-1.46) | 0.52 (0.30-0.81) |
| To the last function call | 0.03 (0.03-0.05) | 0.04 (0.03-0.04) | 0.03 (0.01-0.04) | 0.04 (0.03-0.05) |
| To the first step (the restore) | 0.41 (0.38-0.42) | 0.45 (0.43-0.48) | 0.82 (0.37-2.99) | 0.70 (0.43-1.11) |

R of each fault, in order, with * for an upload in flight:

| Seed | `baseline` | `76eb7f4` |
|---|---|---|
| 1 | 0.71\*, 0.51\*, 3.83\* | 1.35\*, 1.47\*, 0.72 |
| 2 | 0.94\*, 3.53\*, 1.32\*, 0.75 | 1.28\*, 1.35\*, 1.89\*, 0.78 |
| 3 | 0.77\*, 0.53, 1.86\*, 2.26\*, 0.67 | 0.56, 0.57, 1.41\*, 1.33\*, 0.72 |

An upload adds time in two phases, and both wait for the one disk that all 8 storage nodes share:

- **The election of the next generation** takes 0.5 s in place of 0.02 s. It needs synced writes on a quorum of
  storage nodes, and the survivors upload until it has ended, because only the new directive cancels them.
- **The replacement's download.** At `76eb7f4` its slowest fragment read takes 0.18 to 0.84 s in place of 0.16 to
  0.19 s, with at most 0.09 s of CPU (`baseline`: up to 2.08 s, with 0.41 s of CPU). Fragments are written with
  `O_DIRECT`, so these reads come from the disk.

The phases are measured. That they queue behind the uploads' writes is inferred: I timed neither `fsync` nor the
device. The other candidates do not fit:

- The slow-read rule needs a read of over 1 s, and `76eb7f4` had none.
- The exchange connector's long waits, seen only at `baseline`, end with the replacement's restore.
- Page faults cost CPU time, and the slow reads use little. They may have a share in the two worst faults of
  `baseline`, where the restore took about 0.6 s of CPU in place of 0.1 s.
- Cancelled uploads mostly end within 0.2 s of the assignment (twice 0.8 s), and ranks are called without waiting.

The restore without an upload is 0.04 s slower at `76eb7f4`; I did not find out why. The share of slow faults should
be about L divided by the interval, so it is small at a realistic interval (projected). Not tried: cancelling uploads
at detection, before the election, and a separate disk for each storage node.

## Priority, pacing and passes over the data

I expected the upload threads to keep workers off their cores. They do not. One run with 0.7 s steps changed the
variant at each checkpoint (`--variants`), 4 checkpoints each. The last three columns are the delay of the rank
that reaches the exchange last. CPU is per part, sending plus receiving. The errors are standard errors.

| Variant | L (s) | CPU | C, raw | C, corrected | Pause | Run queue | State update |
|---|---|---|---|---|---|---|---|
| Nice 10, 150 MB/s | 3.74 | 591 + 353 | 74 ± 135 | 93 ± 62 | 112 | 2 | 21 |
| Nice 0 | 3.76 | 589 + 360 | 255 ± 97 | 206 ± 26 | 100 | 6 | 76 |
| Nice 19 | 3.72 | 624 + 358 | 148 ± 113 | 176 ± 33 | 121 | 2 | 48 |
| `SCHED_IDLE` | 3.87 | 600 + 338 | 204 ± 95 | 125 ± 79 | 118 | 1 | 29 |
| `SCHED_BATCH` | 3.73 | 560 + 320 | 162 ± 33 | 159 ± 17 | 89 | 2 | 20 |
| 2 MiB rounds | 3.67 | 526 + 343 | 284 ± 69 | 134 ± 20 | 82 | 7 | 38 |
| No block digests (a bound, unsafe) | 3.67 | 545 + 352 | 298 ± 24 | 182 ± 34 | 75 | 1 | 120 |
| Nice 10, unpaced | 1.56 | 572 + 300 | 171 ± 73 | 154 ± 28 | 113 | 4 | 38 |
| `SCHED_IDLE`, unpaced | 1.59 | 576 + 282 | 102 ± 38 | 124 ± 9 | 103 | 1 | 13 |

- C is the slowest rank's pause, about 100 ms, plus a slower state update while uploads use the memory bus.
  Four samples cannot rank the variants by C, but the run-queue delay bounds what any priority can gain: 7 ms.
- `SCHED_IDLE` could thus gain 1 to 3 ms, and on a busy core it would starve a thread that holds the agent's GIL.
- Fusing the block digests into the sending pass could save at most 46 ms of 944 ms of CPU, on the spare core.
- 2 MiB rounds used 7% less CPU, with no visible gain in C. Rounds stay at 512 KiB.
- Pacing gains nothing here and adds 2.2 s to L, which is 0.02% of lost time.

## The pause

A plain copy takes 50 to 114 ms when all 8 ranks copy at once, so it alone exceeds the target for C.
`experiments/concurrent_pause.py 8`, median rank, three alternating runs:

| glibc's non-temporal threshold | 1 thread | 2 threads | 1 thread, huge pages | 2 threads, huge pages |
|---|---|---|---|---|
| Default, 201 MB | 87, 72, 65 | 131, 103, 100 | 95, 80, 70 | 146, 110, 104 |
| 32 MiB | 98, 75, 71 | 100, 72, 73 | 100, 79, 93 | 106, 69, 72 |

A second thread and huge pages gain nothing, which points to the host's memory bandwidth as the limit. Two halves
of 200 MB fall below the default threshold and are slower than one copy. The lower threshold removes that
penalty here, and I expected it to cut the job's pause by a quarter. It did not (the first table), and I did
not find out why. It was the default for one run on 512 machines (median pause 36.7 ms, against 35.9 and 36.4 ms
without it) and was then removed.

## Other figures

One run each.

- **Step overhead** (`--bare-loop --steps 8`, 2 s steps): 1.05% raw and 0.00% drift-corrected. The exchange and
  the time between steps are 0.15% of a step.
- **Memory:** 1,318 to 1,355 MB per slot in all runs after `baseline`, against a limit of 1,600 MB.
- **1 core per worker** (1 s steps, 2 checkpoints each): C is 688 ms and L 4.4 s with nice 10 at 150 MB/s, and
  909 ms and 1.8 s with nice 0 unpaced. The run-queue delay of 600 to 650 ms equals the transfer's CPU time, so here
  only less CPU time helps. The pause is 124 ms, 2.1 times a plain copy (not profiled). Lost time is 1.25% without R.

| Unpaced, 0.5 s steps | L (s) | Upload of all ranks (GB/s) | CPU per part | 1 MB `all_reduce` |
|---|---|---|---|---|
| Without TLS | 1.57 | 2.7 | 469 + 292 | 2.2 |
| With TLS (`--tls`) | 2.09 | 2.0 | 932 + 993 | 6.3 |

## Control plane

These runs sleep for 2 s in each step, have 0.1 MB states and a 1 kB exchange, and checkpoint every 2 steps. They
oversubscribe the cores, and give no lost-time figure. Each worker is two processes. One run each.

| Workers + storage nodes | Processes | Coordinator (cores) | L (s) | R after a kill (s) | Cold start (s) |
|---|---|---|---|---|---|
| 110 + 110 | 333 | 0.15 | 0.25 | 1.04 | 5.3 |
| 330 + 330 | 993 | 0.21 | 0.61 | 3.09 | 20.0 |

The coordinator's load grows less than linearly because the heartbeat period grows with the job.
