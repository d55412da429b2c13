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

## Mistakes

- The digests were first computed during the pause, which then took 12 to 17 ms on one machine. In the background
  copy they leave about 7 ms.
- The commit on demand discarded the digests that the agents held. Keeping them, with a reserve of memory for the new
  worker, cut the restore after that commit from 1.8 to 0.6 s.
- The third buffer's pages were not allocated in advance, so its first snapshot paid for the page faults.
- A recovery reset the measured costs, and with them the intervals.
- Libraries in a `pip install --target` directory counted as the job's code, which made the pause 140 ms.

## Result

The target for c is 50 ms. It is missed: [227 samples](two-level-validation.md) give 109 ± 29 ms, although the
pause is 12 ms. With 50 ranks, the mean rank loses 62 ± 46 ms, and the job waits for the slowest.
