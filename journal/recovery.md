# Recovery and rank assignment

Figures are measured on 2-core VMs with 400 MB per worker. R runs from the fault until all ranks begin a step.

## Interrupting survivors

A survivor that notices a new generation only at its next library call finishes up to 2 s of useless work first,
which alone would use up the 2.5 s target. A signal now raises `Rollback` in the user's code, except inside an import
or a finalizer. At 512 ranks the last function was called again 0.1 to 0.3 s after the assignment.
[interrupts.md](interrupts.md) later narrowed the points at which it does.

## Preloading a spare on suspicion

Two groups of 21 workers and 3 spares, three silent machines each, with a 5 s failure timeout:

| | R |
|---|---|
| Evict after the timeout (`no_preload` in `experiments/ablations`) | 7.5, 7.8, 8.4 s |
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

## An agent killed during an upload

The target is 2.5 s, and the 5.3 s above missed it. The figures of this section are from one 32-vCPU VM whose other
cores and only disk were busy with unrelated tests: 4 workers of 400 MB with 2 cores each, a spare and 8 storage nodes.
Its loopback makes the download five times as fast as between VMs. The variants ran alternately, three runs of three
kills each, and every output was correct. A kill strikes at a random time, so only some hit an upload. Times are in
seconds, as the median and the range. "Election" runs from the detection to the last call of the user's function.

```sh
python journal/experiments/recovery_time.py none cancel cancel+preload reserve reserve+prefault direct
```

| Change | R | Election | Download | Slowest copy into the state |
|---|---|---|---|---|
| None | 1.53 (0.73-2.36) | 0.09 (0.06-0.67) | 0.29 (0.23-0.92) | 0.57 (0.23-0.79) |
| `cancel` | 1.49 (1.01-2.76) | 0.45 (0.07-1.52) | 0.28 (0.24-0.47) | 0.44 (0.21-0.94) |
| `cancel+preload` | 1.16 (1.03-2.55) | 0.28 (0.17-1.55) | 0.29 (0.24-0.81) | 0.48 (0.43-0.56) |
| `reserve` | 1.73 (0.60-3.50) | 0.53 (0.05-0.77) | 0.28 (0.23-1.58) | 0.65 (0.20-0.94) |
| `reserve+prefault` | 0.74 (0.46-2.14) | 0.08 (0.05-0.86) | 0.28 (0.21-1.13) | 0.07 (0.05-0.09) |
| `direct` | 1.54 (0.53-3.47) | 0.35 (0.04-0.81) | 0.64 (0.24-1.79) | 0.30 (0.19-0.86) |

A second group, in which every variant has `cancel+preload+reserve+prefault`:

| Added | R | Election | Download |
|---|---|---|---|
| Nothing | 1.00 (0.46-2.33) | 0.53 (0.14-1.67) | 0.41 (0.20-0.85) |
| `fence` | 0.95 (0.61-3.01) | 0.17 (0.13-1.46) | 0.21 (0.16-1.34) |
| `recycle` | 0.69 (0.53-1.13) | 0.21 (0.09-0.53) | 0.21 (0.16-0.45) |
| **`fence+recycle`, in use** | **0.69 (0.45-0.85)** | 0.20 (0.14-0.30) | 0.21 (0.18-0.30) |
| `fence+recycle+direct` | 0.70 (0.46-0.90) | 0.12 (0.07-0.38) | 0.31 (0.28-0.47) |

- **`reserve` and `prefault`: the largest phase was the first touch of the state.** This VM's balloon returns free huge
  pages to the host about 2 s after they are freed. Filling 400 MB of new arrays takes 1.4 to 1.6 s, and 0.12 to 0.14 s
  if touched huge pages were freed just before. Freed 4 KiB pages do not help (1.5 to 1.7 s). A spare's agent now holds
  such a reserve until the assignment. That alone gained nothing: the benchmark allocates its arrays without writing
  them, and my explanation is that the host takes the pages, the survivors' too, while the restore is awaited.
  `worker.steps` now maps the state's pages before it waits. `prefault` was not measured without `reserve`.
- **`cancel`: stop the uploads at detection.** The leader ends a generation with a last directive that has no permit.
  I expected a shorter election and got a longer one.
- **`recycle`** explains that: a storage node deleted each cancelled fragment's file, on a file system mounted with
  `discard`, just before it had to sync its promise. It now keeps the file for the next upload. The gain is measured;
  that the discards are the cause is inferred.
- **`fence`: end a write when the node promises the next generation,** and leave unwritten what the sockets still hold.
  It gains nothing alone. With `recycle` it lowered the worst election from 0.53 to 0.30 s, on nine samples.
- **`preload`: the last directive also starts the download** on the agent that the assignment is likely to choose. That
  hides the shorter of election and download: 0.3 s here, and a projected 0.9 s at 512 ranks. The reads name the next
  generation, because the nodes are about to fence the current one. The part is that of the last known commit. If the
  election adopts a newer one, the download starts again, and a worker gets a part only with its assignment.
- **`direct`: holders read with `O_DIRECT`,** to spare them new page cache. It was slower, probably for lack of
  readahead: 59 to 92 ms for 64 MiB alone, against 29 to 50 ms with `sendfile`. It was the default for one commit.

**Without a spare,** the restarted agent now downloads while its worker imports the job. With `--spares 0`, R was
1.71 s (1.33-1.89) without `preload` and 1.54 s (0.94-2.03) with it, which is within the noise. The download took
0.23 s in place of 0.67 s, but this job imports quickly, and its state has no reserve. A slow import hides the whole
download (projected).

Not built:

- **Rolling the survivors back at detection.** They would free their state a whole election before they need it again,
  and the host would take the pages.
- **Faster detection.** A killed agent's socket closes after 0.23 to 0.33 s, once the kernel has unmapped and freed its
  buffers. A reference to the buffers in flight on a Unix socket gave 0.14 to 0.20 s (three runs each), but it counts
  against the user's limit of descriptors in flight, for a gain of 0.1 s.
- Data fragments were already received in parallel, in place and hashed on arrival, and the user's function and the
  exchange already started during the download.

Projected for 512 small VMs: 0.3 s to detect, 1.2 to 1.5 s to download, and 0.2 s to verify and copy.

## The restore of a large state

In two recoveries of a killed worker with 1.2 GB and `--prestart`, on a shared host, the steps began 1.9 and 2.1 s after the assignment. The largest rank spent 1.3 and 1.2 s on
the first touch of its state, and 0.3 to 0.4 s on the restore itself. The second run logged the reserve: it was full, and was freed within 0.16 s of the assignment. In one process,
the same arrays take 0.24 to 0.33 s after a reserve, so here it did not help. I did not find out why; other programs may have taken the freed pages.

| Option | Result |
|---|---|
| Touch the pages on two threads | 0.6 to 0.95 s instead of 0.8 to 1.15 s for 1.2 GB of cold pages. Not adopted. |
| `MADV_HUGEPAGE` on each array | No gain |
| Touch them during the commit, before the assignment | Not built. It would call the state's methods before the generation. A job that initialises its state in the set-up has touched it already. |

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
the frames fixed that. An agent that repaired a part kept a 400 MB temporary file mapped, which showed as a peak of
1.88 GB in one run. Each parity fragment that it read took new memory too, also in a restore.

A repair now unmaps its files after every 16 MiB that it accesses, and a restore receives parity in the other snapshot
buffer. Measured in one process with its storage nodes, for 400 MB in a 6+2 code with one data fragment lost, three
alternating runs:

| Growth of resident memory; time | Before | After |
|---|---|---|
| Repair | 466 MB; 1.17 to 1.32 s | 33 to 35 MB; 1.01 to 1.46 s |
| Restore | 67 MB; 0.28 to 0.36 s | 0 MB; 0.28 to 0.31 s |

The file's pages stay in the page cache until the kernel needs them. A repair that streams with no file would avoid
that, but a narrower code needs the fragments at other offsets, and so ranged reads that no digest covers. An import
from an archive still maps a whole part, while no worker has a state. A spare's reserve takes the place of the state,
and shrinks by what its worker holds beyond 200 MiB.

## On real machines, with the early download and the reserve

Measured on 17 two-core VMs at `dbad82d`, which still had the holders' direct reads: 16 workers and a spare, with an
upload in flight most of the time. Five agents killed with their workers gave an R of 1.6 to 2.2 s, against 1.7 to
4.0 s in earlier small clusters. Two killed workers gave 1.0 and 1.2 s, and a silent machine 5.6 s. The run was read
at step 72 of 75, and that output matched the model. It reported a peak of 1,769 MB, which added a spare's reserve to
the state that later took its place; the benchmark now restarts the agent's peak at the first step.
