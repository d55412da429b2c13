# Recovery and rank assignment

Figures are measured on 2-core VMs with 400 MB per worker. R runs from the fault until all ranks begin a step.

## Interrupting survivors

A survivor that notices a new generation only at its next library call finishes up to 2 s of useless work first,
which alone would use up the 2.5 s target. A signal now raises `Rollback` in the user's code, except inside an import
or a finalizer. At 512 ranks the last function was called again 0.1 to 0.3 s after the assignment.

## Preloading a spare on suspicion

Two groups of 21 workers and 3 spares, three silent machines each, with a 5 s failure timeout:

| | R |
|---|---|
| Evict after the timeout (`--no-preload-spares`) | 7.5, 7.8, 8.4 s |
| Preload on suspicion (default) | 6.2, 6.3, 6.5 s |

A false suspicion costs one part's download and no rollback.

## A spare, or a new worker in place

The first rule gave a dead worker's rank to any ready spare, on the guess that imports are slower than a download.
That holds for PyTorch (the PyTorch baseline needs 4 s to start and import), but not for a NumPy job.

| Worker process killed | 16 to 21 ranks | 512 ranks |
|---|---|---|
| A spare downloads the part | 2.1, 2.5 s | 3.4 s |
| A new worker restores from its agent's buffer | 1.3, 1.6 s | 2.1 s |

The leader now compares the worker's import time with the part's size at 200 MB/s. A second exit at one step moves
the rank anyway. When the agent dies too, its buffers are gone: that took 1.7 to 4.0 s in small clusters, and 5.3 s
at 512 ranks during an upload (0.3 s to detect, 0.9 s to elect, 4.1 s to download and restore).

## The leader's machine

The first run at 512 ranks had a C of 2.6 s, although the average rank lost only 1.0 s. I put that down to the worst
of 512 noisy machines. The per-rank timings said otherwise: the rank on the leader's machine was the slowest in 19 of
25 steps with an upload and in 24 of 35 without. The leader uses 0.3 to 0.4 of a core there.

| 512 ranks, two different clusters | Step without a checkpoint | C |
|---|---|---|
| Ranks on the coordinators' machines | 2.38 s | 2.56 ± 0.76 s |
| Those machines are spares | 2.23 s | 1.67 ± 0.38 s |

The 6% on every step was the larger loss, and the lost-time formula does not show it. In a job of 64 ranks or more,
agents beside a coordinator are now chosen last, so such a job should have three more spares than it needs.

## Memory

A survivor kept its old state alive through a traceback, so a rollback raised its peak from 1.3 to 1.75 GB. Clearing
the frames fixed that. An agent that repairs a part maps a 400 MB temporary file, which showed as a peak of 1.88 GB
in one run; the kernel can evict those pages.
