# 0.5.0 against 0.4.0 and the baseline

Release 0.5.0 changes uploads, recovery and the leader, and each change was measured separately.
The question was whether their sum slows the main job on one machine. Against 0.4.0, three runs show no slowdown.
Against `baseline`, the pause and the peak memory are lower, R is about half, and L is twice as long.

## Method

Two comparisons ran, each on a fresh, otherwise idle AMD EPYC VM with 32 cores and 128 GiB. In each, the two commits
alternated three times, the older one first, without a warm-up run. Compare figures only within one comparison.
The commits are ce0966e7 (`baseline`), a9496af (0.4.0) and 28cee63d (0.5.0). The seed was drawn at random.

```sh
stepmark bench --workers 8 --state-mb 400 --cores-per-worker 2 --storage-nodes 8 --hash-rounds 1000 \
    --step-seconds 0.4 --checkpoint-steps 12 --checkpoint-count 4 --fault kill-worker --seed 26811
```

All figures are measured, and all 12 runs reported `correct` and no abort. Each R is one sample.
The peak memory is that of a worker and its agent.

## Medians

Each cell is the median of three runs, with the minimum and the maximum.

| Figure | `baseline` | 0.5.0 beside it | 0.4.0 | 0.5.0 beside it |
|---|---|---|---|---|
| Median pause, ms | 80 (74 to 80) | 28 (24 to 32) | 33 (27 to 50) | 32 (25 to 34) |
| Raw C, s | 0.26 (0.25 to 0.32) | 0.32 (0.02 to 0.54) | 0.34 (-0.02 to 0.51) | 0.30 (0.27 to 0.37) |
| Median L, s | 2.6 (1.8 to 3.0) | 5.3 (4.8 to 6.2) | 4.1 (3.7 to 5.3) | 3.6 (3.1 to 5.5) |
| R of a killed worker, s | 1.85 (1.35 to 1.97) | 0.93 (0.92 to 1.40) | 0.94 (0.83 to 0.98) | 0.93 (0.88 to 1.00) |
| Peak memory, MB | 1,750 (1,750 to 1,764) | 1,353 (1,353 to 1,360) | 1,345 (1,345 to 1,351) | 1,353 (1,353 to 1,361) |
| Quiet step, ms | 514 (485 to 518) | 506 (498 to 507) | 505 (488 to 506) | 475 (471 to 486) |
| The whole command, s | 101 (87 to 105) | 95 (87 to 104) | 93 (87 to 100) | 91 (85 to 102) |

## Every run

The rows are in the order of the runs.

| Version | Pause, ms | Digest pause, ms | Raw C, s (95% interval) | Samples of C | Median L, s | Maximum L, s | R, s | Repeated steps | Peak memory, MB | Quiet step, ms | Command, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `baseline` | 80 | | 0.26 (0.10 to 0.43) | 4 | 1.8 | 9.2 | 1.85 | 24 | 1,750 | 514 | 101 |
| 0.5.0 | 24 | 13 | 0.32 (0.06 to 0.58) | 3 | 5.3 | 7.3 | 0.93 | 12 | 1,353 | 506 | 87 |
| `baseline` | 80 | | 0.32 (0.11 to 0.52) | 4 | 3.0 | 5.5 | 1.97 | 24 | 1,764 | 485 | 87 |
| 0.5.0 | 28 | 16 | 0.54 (0.02 to 1.07) | 4 | 6.2 | 12.8 | 0.92 | 24 | 1,353 | 498 | 95 |
| `baseline` | 74 | | 0.25 (-0.02 to 0.51) | 4 | 2.6 | 13.6 | 1.35 | 36 | 1,750 | 518 | 105 |
| 0.5.0 | 32 | 18 | 0.02 (-0.51 to 0.56) | 4 | 4.8 | 12.5 | 1.40 | 24 | 1,360 | 507 | 104 |
| 0.4.0 | 33 | 17 | -0.02 (-0.63 to 0.59) | 4 | 4.1 | 8.9 | 0.94 | 12 | 1,345 | 506 | 93 |
| 0.5.0 | 25 | 16 | 0.27 (-0.33 to 0.87) | 3 | 5.5 | 9.1 | 0.93 | 12 | 1,353 | 475 | 85 |
| 0.4.0 | 50 | 26 | 0.34 (0.11 to 0.57) | 3 | 3.7 | 11.1 | 0.83 | 36 | 1,351 | 488 | 100 |
| 0.5.0 | 34 | 20 | 0.37 (0.19 to 0.54) | 4 | 3.6 | 6.0 | 0.88 | 24 | 1,353 | 471 | 91 |
| 0.4.0 | 27 | 17 | 0.51 (-1.31 to 2.33) | 3 | 5.3 | 15.5 | 0.98 | 12 | 1,345 | 505 | 87 |
| 0.5.0 | 32 | 27 | 0.30 (0.17 to 0.43) | 4 | 3.1 | 4.3 | 1.00 | 36 | 1,361 | 486 | 102 |

## What differs

Against 0.4.0:

- The ranges of the pause, C, L, R and the command's time overlap.
- The peak memory is 8 MB (0.6%) higher, outside the range.
- The quiet step is 6% shorter, and the ranges are 2 ms apart. That is no evidence of a gain: the same commit took 498 to 507 ms on the other VM.

Against `baseline`:

- The pause is 65% shorter, outside the range. With the digest pause, which `baseline` does not report, the sum is 38 to 50 ms.
- The peak memory is 23% lower, outside the range.
- **L is twice as long**, outside the range. The cause was not profiled. One candidate is the [read-back before a commit](verified-commits.md), which `baseline` lacks.
- The median R is half, but the worst run of 0.5.0 is slower than the best of `baseline`.
- The ranges of C, the quiet step and the command's time overlap.

## Limits

- With 3 or 4 samples in a run, C is too noisy to rank the versions. Its estimator has also changed since `baseline`.
- The state of `baseline` has 25 arrays of 16 MB, and that of the releases has [300 uneven ones](many-arrays.md), which cost more.
- All 8 storage nodes write to one disk. In 9 runs the longest L is 7 s or more, against a checkpoint interval of about 6 s.
  The fault repeats 12 to 36 steps, so the command's time says little about the code.
- One machine never gates its uploads, and the command has no lost machine, notice or resize.

## The first fixes after 0.5.0

`stepmark bench --steps 12 --cores-per-worker 2` (8 ranks of 400 MB, no fault) ran alternately on one otherwise idle 32-core VM. Its host delayed the cores by 0 to 81 s in a run.

| Measured | 0.5.0 | After the fixes |
|---|---|---|
| The whole command, s | 44.2, 44.1, and over 55 (ended by a timeout) | 47.4, 47.9, 45.3 |
| `commit_latency.finish_seconds` | 6.2, 3.9 | 7.8, 6.9, 6.6 |

Every finished run had the model's output. The fixes may cost about 3 s at a job's end, but these runs are too few and too noisy to show that, and [later runs](commit-tail.md#a-regression-that-was-not-one) point to the disk.
They give no figure for a step or a recovery.
