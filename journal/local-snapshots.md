# Local snapshots

## Problem

An upload delays the job by 1 to 2 s, so checkpoints are minutes apart, and each failure repeats half of that
interval. Most failures leave every machine's memory intact. A snapshot that stays there costs about a tenth as much.

## Design

A job never restores from an uncommitted snapshot. After a failure, the new generation first commits the newest
set that every rank has sealed, as an ordinary checkpoint, and then restores it from memory. So the promises need
no second kind of restore point. The price is the upload inside the recovery: about 4.3 s of
[an R of 6.7 s](peer-comparison.md).

The control record names the one generation whose sets may be committed, `running_generation`. A planned end and a
rollback clear it, so a set from an abandoned history cannot return.

Local snapshots are off while C is below 3c, because a checkpoint then costs little more.

## Two or three buffers

Both are built. With two, a local snapshot overwrites the copy of the newest checkpoint, so every rank downloads its
part after a machine is lost. With three, only the replacement does. The simulator's scenario counts 3 downloads
against 1. **The time of the two was not compared on real machines.** Three is the default because it fits the memory
target: 1.8 GB for a state of 400 MB, against a limit of 2.0 GB.

## During an upload

A gated upload commits after 40 to 70 s, and local snapshots should be about 35 s apart. At first there was one open
attempt, so they had to wait for the commit.

Four contents compete for the buffers: the committed part, the uploading snapshot, the newest complete set and the next one.

| Option | Cost | Outcome |
|---|---|---|
| A fourth buffer | 2.2 GB for a state of 400 MB, projected, against the limit of 2.0 GB | Rejected |
| Overwrite the newest set | A failure during that snapshot returns to the uploading one | Rejected |
| One local snapshot for each upload | The ban returns after two local intervals | What two buffers give |
| The uploading snapshot counts as a set, and the committed part is given up last | From the second local snapshot until the commit, every rank downloads after a lost machine | Chosen |

So the first local snapshot of an upload takes the buffer of the set before it, and the main job seldom has a second.
If it is an agent's first local snapshot, it pays for the third buffer's page faults, once.

The worker still sees one permit at a time. A second kind of permit, which only a local snapshot may use, would have
needed a ninth control bit, because ranks hear of the commit at different times. Instead a requested or final snapshot
may use it too, and waits in its buffer. When the upload ends, that attempt becomes the current one, and the existing
rules for a late request or hold apply. The trial restore needs a period with no permit, so it never chooses a
checkpoint that a local snapshot has overlapped.

A worker deducts its estimate of c from an upload's delay for each local snapshot in it. The benchmark does the same,
and measures such a snapshot against the neighbouring steps of that upload.

These are **projections** of `experiments/interval_losses.py`, with R = 8 s. "Best" searches all intervals of at least L,
with evenly spaced local snapshots.

| C | c | L | p | Chosen intervals | With the ban | Without | Best |
|---|---|---|---|---|---|---|---|
| 0.1 | 0.02 | 70 | 1/4 | 105, 24 | 0.676% | 0.608% | 0.596% |
| 0.1 | 0.02 | 70 | 0.99 | 105, none | 1.297% | 1.297% | 1.183% |
| 0.3 | 0.05 | 40 | 1/4 | 161, 38 | 0.773% | 0.774% | 0.770% |
| 0.3 | 0.05 | 70 | 1/4 | 161, 38 | 0.875% | 0.843% | 0.840% |
| 0.3 | 0.05 | 70 | 1/2 | 114, 46 | 1.108% | 1.110% | 1.095% |
| 0.3 | 0.05 | 70 | 0.99 | 105, none | 1.488% | 1.488% | 1.461% |
| 0.3 | 0.12 | 40 | 1/4 | 80, none | 0.912% | 0.912% | 0.864% |
| 0.3 | 0.12 | 70 | 1/4 | 161, 59 | 0.960% | 0.948% | 0.933% |
| 1.6 | 0.12 | 70 | 1/4 | 372, 59 | 1.474% | 1.487% | 1.472% |

- **The ban cost less than I expected:** at most 0.07 points, and nothing for p = 1. The optimum is flat, and where
  the last local snapshot falls matters as much.
- L adds pL/M whatever the intervals are, so it does not move their optimum. At p = 1, 30 s of it cost 0.28 points.
- The rule "none if C is below 3c" ignored that a long L keeps checkpoints apart. The eighth row was 1.008%. Now they
  are also on if 1.5 L exceeds the best interval for a cost of 3c.
- The minimum interval of 1.5 L costs 0.03 points at C = 0.3 s, and 0.11 at C = 0.1 s with L = 70 s. It stays, because
  its quiet steps are the baseline of every estimate of C.

## When to abandon the commit

The first rule gave the commit as long as the steps that it saves, and at least four failure timeouts (20 s). On
[68 machines](preemptible-fleet.md), it aborted after 22 s a commit that needed about 25 s, while a set-up of 70 s was running anyway.
The job then repeated those steps too. Adopted attempts had the same deadline.

| Rule after the first 20 s | Verdict |
|---|---|
| Abort once the time spent exceeds the steps | It counts time that no rollback returns, and waits out a hopeless commit if the steps are long. |
| Abort only without progress | One trickling upload would stop the job without limit. |
| Estimate the rest from the parts' sizes | Deltas, shared content and the code's width change the bytes by a factor of up to the worker count. |
| **Agents report the sent fraction of what they have planned. Abort once the rest exceeds the steps plus the remaining set-up.** | Chosen |

The uploads count as three quarters of the commit. So the estimate grows again during the read-back, and a commit that never
ends is aborted after three times the rollback's cost. Until the slowest rank has sent for one failure timeout, the estimate is the time spent.
The steps are now valued at the slowest rank's time instead of the median, since all ranks wait for it.

## Mistakes

- The digests were first computed during the pause, which then took 12 to 17 ms on one machine. In the background
  copy they leave about 7 ms.
- The commit on demand discarded the digests that the agents held. Keeping them, with a reserve of memory for the new
  worker, cut the restore after that commit from 1.8 to 0.6 s.
- The third buffer's pages were not allocated in advance, so its first snapshot paid for the page faults.
- The leader decided that a local snapshot was due before it noticed that the last one had completed, so two followed
  each other during an upload. A scenario that counts downloads found it.
- A recovery reset the measured costs, and with them the intervals.
- Libraries in a `pip install --target` directory counted as the job's code, which made the pause 140 ms.

## Result

The target for c is 50 ms. It is missed: [227 samples](two-level-validation.md) give 109 ± 29 ms, although the
pause is 12 ms. With 50 ranks, the mean rank loses 62 ± 46 ms, and the job waits for the slowest.
