# Wide codes

## Problem

With 8+2, three lost machines could destroy both checkpoints. A preemptible fleet may lose 5% of its machines at once.
Which code survives that, and at what cost? [holder-sets.md](holder-sets.md) has the placement and the simulated risks:
of 8+2, 16+4 and 32+8, only the last meets the target.

## One object

`python -m journal.experiments.wide_codes DIRECTORY` **measured** one object of 400 MB, with 40 real fragment servers on
loopback ports and one disk. All processes shared 4 cores of a busy host. The codes alternated. Cells have the median and
the worst of three runs, in milliseconds.

| | 8+2 | 8+4 | 16+4 | 24+8 | 32+8 |
|---|---|---|---|---|---|
| Stored bytes for each byte | 1.25 | 1.50 | 1.25 | 1.33 | 1.25 |
| Files, each synced with its directory | 10 | 12 | 20 | 32 | 40 |
| Upload | 611 (695) | 684 (762) | 702 (707) | 798 (879) | 859 (1139) |
| Its CPU time at the sender | 605 (640) | 676 (753) | 659 (662) | 733 (810) | 795 (1002) |
| At all holders | 490 (760) | 600 (620) | 580 (640) | 610 (630) | 620 (710) |
| Restore | 379 (389) | 365 (370) | 413 (432) | 437 (439) | 460 (590) |
| Without one data fragment | 514 (526) | 508 (509) | 541 (582) | 584 (644) | 690 (836) |
| Without as many as there is parity | 578 (581) | 668 (700) | 741 (747) | 1178 (1343) | 1401 (1744) |
| Repair: a restore and an upload | 1080 (1090) | 1176 (1348) | 1227 (1265) | 1413 (1825) | 1546 (2179) |

## A running job

`experiments/many_machines/compare_codes.py loopback` ran 42 `node` commands on one host, with 4 ranks of 100 MB and unpaced
uploads, and destroyed one rank's machine. It is a **control-plane test**, and gives no C. All 12 outputs equalled the
model's. The variants alternated; times are in seconds.

| | Commit latency | Recovery | Repaired objects | From the fault to the last repair |
|---|---|---|---|---|
| 8+2, groups | 0.75, 0.71, 0.76 | 0.51, 0.39, 0.52 | 0, 0, 2 | None, none, 10.5 |
| 16+4, groups | 0.78, 0.76, 0.79 | 0.44, 0.51, 0.44 | 4, 2, 2 | 12.0, 10.3, 10.4 |
| 16+4, one ring | 0.81, 0.82, 0.64 | 0.45, 1.08, 0.35 | 3, 6, 2 | 10.7, 14.1, 10.0 |
| 32+8 | 0.89, 0.75, 0.76 | 0.74, 0.43, 0.41 | 6, 8, 5 | 13.8, 12.9, 12.4 |

A repair first waits 9 s for the node to return.

## On 44 machines

The script's `machine` command **measured** commit e1dbadc on 44 two-core VMs, whose traffic passes through tunnels on the same
cores. 41 ranks had 400 MB each, and steps took 1.7 to 2.0 s. Each run took a checkpoint every 20 steps, and killed one rank's
machine and deleted its disk near step 78. The variants alternated three times, and all nine outputs equalled the model's. Times are in seconds,
with 95% intervals over the gated checkpoints. The kill closes the machine's connections, so R has no failure timeout.

| | 8+2, one ring | 8+2, groups | 32+8 |
|---|---|---|---|
| Gated checkpoints | 9 | 9 | 8 |
| C | 0.7 ± 2.1 | 2.7 ± 1.9 | 3.6 ± 2.1 |
| Delay of the mean rank | 0.22 ± 0.12 | 0.22 ± 0.11 | 0.48 ± 0.18 |
| Delay of the exchange | 0.11 ± 0.11 | 0.32 ± 0.09 | 0.85 ± 0.37 |
| L | 29.8 | 30.0 | 30.8 |
| R, which is mostly the restore | 3.7, 2.0, 2.2 | 2.0, 2.4, 2.2 | 4.4, 2.5, 2.7 |
| Repaired objects | 28, 24, 31 | 30, 23, 33 | 48, 48, 48 |
| From the fault to the last repair | 50, 47, 57 | 49, 40, 53 | 88, 79, 81 |

- **32+8 doubles the mean rank's delay, and the exchange's is 2.7 times that of 8+2.** I had expected the 30% of the loopback runs. With
  40 fragments on 44 machines, even the slowest machine receives one of nearly every part, which gating is meant to avoid. I did not
  isolate that cause. A fleet of 44 has 4 parity fragments by default; this case resembles one group of 40 in a large fleet.
- Groups also delay the exchange more than one ring, probably for the same reason: fewer holders to choose from.
- C itself is too noisy to rank the variants.
- The repairs of 32+8 lasted until the job's end. Only the three idle agents repair, at about 5 s for each part.

32+8 in groups is still the choice from 128 machines on, because nothing cheaper survives the loss of 5%.

## Decision

The parity is 3 from 12 nodes on, 4 from 32, 6 from 64 and 8 from 128, with up to four data fragments for each. Against
8+2, 32+8 costs the sender 30% more CPU time. It also sends 1.25 times the part, not 1.12, because no fragment stays local.
A repair stores the whole object again, so **one lost machine causes four times the repair traffic**.

- **The parity falls late.** A rise stores every object again, so a fleet that varies between 127 and 128 nodes must not
  follow the table. The parity falls only once the committed voters are fewer than half of the nodes that raise it.
- **The voters needed no new rule.** Nearly every storage node votes, and the table counts only nodes that can.
- **A large domain holds several fragments:** up to half of the parity, or all of it below five domains. Three zones of 4
  machines store 6+3 in the bytes of 2+1.
- **Small objects stay narrow.** Surviving eight losses takes nine files. An object has at most 8 data fragments unless each
  gets 1 MiB, so 8 MB take 16 files, not 38, but twice their bytes. An upload of 10 kB took 6 ms with nine copies, and 5 ms
  with three. Packing a rank's output into its part's files would save nine files in 49. It is not built, because the
  two are retired at different times.
- **A larger loss is the operator's decision.** A destroyed machine looks like a partition, so falling back to the archive
  after a timeout could discard commits. The launcher prints the command instead, without the job's own arguments, which
  may hold secrets.

## What failed

- **The encoder's benchmark misled me.** It predicted 80 ms more than 8+2, but the first upload of 32+8 took 1,492 ms of
  CPU time. A round of 512 KiB for each fragment had become one stripe of 16 MiB. Stripes of 4 MiB brought it to 795 ms.
- **A gated upload of 32+8 waited for its deadline.** The last data fragment may be 1 MiB shorter than the others, and
  its empty rounds waited for credits that its holder never grants.
- **More parity made a notice less safe.** After SIGTERM to 9 of 12 machines, the other three could not hold 1+3, so the
  data stayed on the leaving disks. The parity now also falls while a job ends, once the votes have moved.
- **The advice was missing in one run.** The quorum was lost between the archive's first copy and the launcher's next poll.
  It is now printed whenever the job has an archive.

## Verification

In 1,140 new simulator seeds with 12 to 32 machines, up to 3 or 4 were destroyed together, beside the other random faults.
None broke a promise. Two needed `--accept-bare-majority`.
