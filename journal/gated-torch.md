# Gates under DDP and FSDP2

PyTorch runs collectives on another thread, so a collective that waits does not show that the job
waits. `experiments/gated_torch.py` checks the gates there. All figures are measured on one host,
with 3 pinned `stepmark node` launchers. The work is fixed, in the ratio 3:4:8, and the slowest
rank rotates. Other tests shared the host, so no figure here is a lost time.

## The leader's choice

Each rank has 100 MB of state, the interval is fixed, and nothing is forced. The first two commits
measure pacing, and the last is held. One run each.

| Job | Cores, threads | Load from other tests | Step | Idle time | Gated bytes of the other commits |
|---|---|---|---|---|---|
| DDP | 1, 1 | light | 1.24 s | 0.21 s | 100%, 100% |
| FSDP2 | 1, 1 | light | 1.26 s | 0.09 s | both paced |
| DDP | 2, 1 | falling | 0.59 s | 0.05 s | all 3 paced |
| FSDP2 | 2, 2 | varying | 0.87 s | 0.04 s | 78%, then paced |
| DDP | 1, 1 | oversubscribed | 2.19 s | 0.22 s | all 3 paced |
| FSDP2 | 1, 1 | oversubscribed | 2.40 s | 0.12 s | paced, 86%, paced |

- By the ratio of the work, the mean rank waits for 0.47 s of a 1.25 s step. Each wait loses 60 ms to
  the silence and the guard, and FSDP2 waits in every layer. It kept a fifth of that time, and DDP
  nearly half. FSDP2 gains only if its waits for single layers are long.
- The commit with 78% took 20 s, and the next checkpoint was skipped. The probable cause is a
  schedule computed from earlier, slower steps.

## Gates that opened during compute

- A job's thread that waits for a core uses no CPU time, and counted as blocked. The waiter now also
  reads the thread's state.
- The lease was computed before the step's duration was recorded, so it followed the step before
  the last. The gate was open for most of the slowest rank's second step. The table precedes this fix.
- A step that lasts over twice the previous one outlives its lease, as designed.

## The waiter's cost

Median milliseconds of three alternating runs, on one core for each rank. The middle runs differ by
less than the variation between runs, which is 10% or more.

| Operation | `ece3c42` | With gates |
|---|---|---|
| `worker.all_reduce` of a scalar | 0.428, 0.403, 0.454 | 0.440, 0.404, 0.439 |
| DDP step without work | 9.7, 7.8, 11.7 | 11.4, 8.9, 9.0 |
| DDP step with uneven work | 275, 249, 253 | 276, 250, 243 |
| FSDP2 step without work | 44.7, 38.2, 40.1 | 47.3, 40.1, 39.2 |
| FSDP2 step with uneven work | 269, 280, 286 | 341, 284, 270 |

## A step of 3 minutes

With default settings and forced gating, one rank of a NumPy job computed for 180 s during an upload.
The checkpoint committed within that step, after 12 s, with 98% of its bytes gated. There was no
abort or failure, and the output was identical.
