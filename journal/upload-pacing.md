# Hiding the upload

## Problem

The roofline assumed that a spare core hides the upload, which gives a C of 50 ms. The first run on real 2-core VMs
measured a pause of 34 ms and a **C of 2.6 s**. The step that overlapped the upload took more than twice as long.

## Where it goes

A job that logged each step's wall time, CPU time and run-queue delay (`experiments/core_isolation.py`) split the
average rank's delay. Bare sockets that move the same 450 MB each way take 2.5 to 3.4 s of CPU on these VMs
(`network.py`). The traffic passes through two user-space tunnel processes at nice -10 in their own scheduling
groups, and the virtual devices interrupt both cores.

Each row is one run of 2 to 5 checkpoints on one of four groups of 12 machines, with colocated storage. Equal
settings gave 1.1 s and 1.6 s on two groups, so differences below 0.5 s mean nothing. Times are per checkpoint.
"CPU" is the growth of the step's own CPU time, which includes interrupts and cache misses.

| Rate, MB/s | Variant | L, s | C, s | Run queue, ms | CPU, ms |
|---|---|---|---|---|---|
| Unpaced | Upload at nice 0 | 3.6 | 2.6 | 1,515 | 161 |
| Unpaced | Upload at nice 19 | 4.3 | 2.7 | 1,241 | 176 |
| Unpaced | Nice 19, worker at nice -20 | 4.0 | 2.1 | 1,135 | 187 |
| Unpaced | Worker pinned to core 1, the rest to core 0 | 4.0 | 2.6 | 1,261 | 215 |
| Unpaced | Pinned, worker in `SCHED_RR` | 7.3 | 1.5 | 130 | 292 |
| 100 | Nice 19, worker at nice -20 | 6.0 | 2.0 | 975 | 228 |
| 100 | Pinned, worker at nice -20 | 5.9 | 2.5 | 902 | 238 |
| 100 | Pinned, `SCHED_RR` | 7.9 | 1.2 | 142 | 399 |
| 40 | Plain, two groups | 12.6, 12.8 | 1.1, 1.6 | 564, 960 | 303, 291 |
| 20 | Plain | 25.1 | 1.0 | 805 | 368 |
| 40 | Pinned | 12.7 | 1.1 | 479 | 257 |
| 40 | Pinned, `SCHED_RR` | 12.7 | 0.8 | 111 | 312 |
| 40 | The same with the cores swapped | 20.8 | 1.7 | 255 | 103 |
| 40 | `SCHED_RR`, not pinned | 20.8 | 1.5 | 243 | 294 |
| 40 | 128 KiB sends, paced one by one | 14.0 | 1.6 | 797 | 459 |
| 40 | The same with `SO_RCVLOWAT` | 15.1 | 1.9 | 869 | 498 |
| 40 | `SO_RCVLOWAT` | 12.7 | 1.3 | 841 | 339 |
| 40 | Kernel pacing and `SO_RCVLOWAT` | 12.7 | 1.8 | 901 | 338 |
| 40 | 2 MiB sends | 12.4 | 1.8 | 1,021 | 236 |
| 40 | 2 MiB sends, pinned, `SCHED_RR` | 13.6 | 1.0 | 126 | 373 |

The unpaced and 100 MB/s rows wrote to a loop device, the others to the root disk, so part of the step from 100 to
40 MB/s may be the disk. A later run at 100 MB/s on the root disk (21 workers, two groups) gave 2.3 and
2.4 s, which says that most of it is the rate.

A repeat with the benchmark job on three groups of 16 machines, without spares and with 6 checkpoints each, was less
favourable. The average rank gains as above, but the job waits for the worst-hit rank in five steps instead of one:

| Upload | L, s | C, s | Delay of the average rank, s |
|---|---|---|---|
| In effect unpaced (the `baseline` commit with a short interval), two groups | 4.1, 4.5 | 3.0 ± 0.2, 3.0 ± 1.0 | 2.3, 2.4 |
| 45 MB/s | 11.4 | 2.6 ± 0.3 | 1.3 |

## Wrong guesses

- **Nice values would protect the step.** They rank threads only within one scheduling group, and the tunnels are in
  others.
- **Smoother traffic would stay on the spare core.** More and smaller wake-ups gained nothing and raised the CPU column.
- **A reserved core would remove the cost.** Even with a real-time worker, about 0.5 s of interrupts, cache misses and
  stolen time remain. That is the floor on these VMs for 450 MB each way, and it alone means 1% lost time.

## Choice

Pacing, which cuts C by 13% to 55% depending on the group, and needs no privilege. The upload takes a tenth of the best interval: that adds at most
a tenth to the lost time wherever pacing gains nothing, and gives about 30 MB/s here. A checkpoint that the job waits
for is not paced. Nor is an upload without a spare core. One run on 13 one-core VMs (12 workers) alternated the two
from one checkpoint to the next, with `experiments/upload_variants`:

| One core | Checkpoints | C, s | Delay of the average rank, s | L, s | Projected lost time |
|---|---|---|---|---|---|
| 25 MB/s | 8 | 9.4 ± 1.1 | 5.8 | 21.3 | 4.4% |
| Unpaced | 7 | 7.7 ± 0.5 | 4.3 | 12.7 | 3.9% |

I expected that stopping the job for the upload would beat both, since bare sockets need 5 to 6 s. The final
checkpoint of that run, which does stop it, took 8.9 s.

The real-time worker gains a further third of C, but it needs root and the right core. On the core that takes the
network's interrupts it starved the tunnel and delayed the exchange by 2 s. It stays an experiment.

## The sender's own delay

With storage on other machines, sending still delays a rank. `experiments/sender_variants` rotated eight ways to send
among 12 ranks, with 10 machines that only store, at 45 MB/s (commit 1468024, two-core VMs). Each row has 20 to 22
uploads. The figures are the measured extra seconds of a rank's work for one upload, with standard errors.

| Variant | Elapsed | CPU |
|---|---|---|
| Default: rounds of 512 KiB | 0.57 ± 0.08 | 0.27 ± 0.06 |
| `SCHED_IDLE` | 0.52 ± 0.08 | 0.24 ± 0.06 |
| Step and upload pinned to different cores | 0.75 ± 0.10 | 0.44 ± 0.08 |
| Pinned, `SCHED_IDLE` | 0.64 ± 0.10 | 0.36 ± 0.09 |
| Rounds of 64 KiB | 0.80 ± 0.08 | 0.36 ± 0.08 |
| Rounds of 64 KiB, `SCHED_IDLE` | 0.98 ± 0.09 | 0.52 ± 0.08 |
| Rounds of 2 MiB | 0.74 ± 0.10 | 0.23 ± 0.07 |
| 100 MB/s, `SCHED_IDLE` | 0.67 ± 0.08 | 0.26 ± 0.05 |

No variant beats the default beyond the noise, so none was adopted. About half of the delay is slower arithmetic,
which no scheduling policy reduced.
