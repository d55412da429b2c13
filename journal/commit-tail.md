# The tail of a commit that the job waits for

## Problem

With 480 ranks of 400 MB, a finish, a stop or a recovery waited 10.3 to 12.0 s for its commit ([time-profile.md](time-profile.md)). Bare sockets need 3 s, and the
target is 6.5 s. These seconds are **measured** in the four such commits of that run:

| Part | Seconds | Cause |
|---|---|---|
| Until the uploads begin | 0.1; 0.7 in a launch's first commit | The first waits for every seal, to look for common content. |
| Until the median sender's first 10 MB | 0.2 to 0.3; 1.5 in the first commit | 40 new connections, beside the reference step |
| The mean machine's bytes | 3.0 to 3.5 | Both cores are busy: kernel and tunnel 37 to 41%, steal 15 to 22%, agent 12 to 17%, storage node 9%. |
| The busiest machine's bytes | 6.8 to 9.6 | Steal of 44 to 63%, or a slow processor |
| The last upload to the last read-back | 0.7 to 1.05 | The median holder reads for 0.22 s, and the slowest for 0.6 to 1.0. |
| The check of presence | 0.25 to 0.4 | 0.1 to reach 500 nodes, and 0.2 for the slowest |
| The manifest and the record | 0.2 to 0.5 | |

No wait for a tick or a heartbeat showed. The last senders were of two kinds:

- **Starved machines received first and sent afterwards.** They took in their 470 MB at nearly the normal rate, sent almost nothing for 2 to 5 s, and then needed 3 to 5 s
  alone. The sender had the same low priority as 40 receiving threads, started 40 threads, and waited for all holders before its first byte. The record cannot tell these apart.
- **Idle senders waited for such a machine,** for up to 5 s after their last 10 MB. Their output then took another 0.5 to 0.9 s, since it was stored after the part.

A starved machine is busy throughout, so no other order helps it. It has to receive less.

## Which machines will be last

The cells give the rank, among 480, that a signal gave to the machine that then was busiest, in each of the four commits.

| Signal | Ranks | Correlation with the busy time |
|---|---|---|
| Work time of the last 3 steps | 94, 9, 1, 47 | 0.52 to 0.73 |
| Steal in the last 10 s | 152, 12, 2, 71 | 0.39 to 0.64 |
| Steal in the upload's first second | 313, 14, 6, 330 | 0.13 to 0.64 |
| **Bytes that its own upload sent in the first second** | **1, 2, 4, 6** | 0.68 to 0.75 |

I had planned to leave starved machines out of the placement. Leaving out a tenth, by any earlier signal, misses the worst machine in one or two of the four commits, and
the others then receive more. So the sender decides during the upload. The first commit is counted from 1.3 s, when its bytes began. The last row partly reflects the late start that this change removes.

## What changed

[The protocol](../docs/internals/protocol.md#awaited-uploads) has the rules.

| Change | Its own gain | Its cost |
|---|---|---|
| Holders read back on arrival | **Measured** on 48 VMs: 0.52 to 0.57 s from the last upload to the commit became 0.15 to 0.24. | The reads fall into the busy phase: 0.1 s of CPU time. See below for what they no longer find. |
| A stalled holder's fragment moves | A holder with an eighth of the bandwidth: see the table below | One fragment |
| An overloaded holder's fragments move | Two slow machines: see the table below, which includes the row above | Half a fragment for each move |
| The code narrows to keep three holders in reserve | No move leaves the holder group, so it adds no set of holders. | 31+8 to 29+8 instead of 32+8: 0.6 to 2% more bytes. 22+6 instead of 24+6: 1.8%. 16+6 instead of 19+6: 4.5%. |
| Independent streams, no thread for a pooled connection, normal priority, the output beside the part | Not measured apart | Data is encrypted from memory instead of the cached stripe: 5% of all CPU time in a profile of ten machines, and 20 to 30% of the sender's. |
| A holder waits 1 s, not 0.1 s, for a whole batch | Not measured. A stream of a wide code needs 0.15 s for one, so its end woke the thread for each packet. | |

The early read is a full read from the disk. It serves one request, for one failure timeout, and only while `stat` shows no change. So it misses one thing that the late read
found: damage below the file system in those last seconds. Damage after a read-back was always left to the parity ([verified-commits.md](verified-commits.md)).
The simulator does not model the early read.

## On one machine

`experiments/commit_tail.py` **measured** the uploads alone, in network namespaces whose sent and received bytes share one rate. Up to 64 processes share five cores and write
to no disk, so this tests the decisions and not the product's speed. The versions alternated. The cells are the last sender's seconds in each run.

| Case | Before | After | Bytes for each byte, after |
|---|---|---|---|
| 32 equal machines of 200 MB, 24+6 | 8.1, 8.4, 8.1 | 8.6, 8.5, 8.1 | 1.28 |
| The same, with two machines at 0.4 and 0.5 of the rate | 25.2, 16.9, 26.4 | 15.0, 15.1, 17.0 | 1.35 |
| Their median sender | 12.7, 11.1, 12.3 | 8.8, 8.8, 8.6 | |
| 4 senders of 400 MB to 32 holders | 1.31, 1.13, 1.15 | 1.24, 1.25, 1.23 | 1.27 |
| The same, with one holder at an eighth of the bandwidth | 6.83, 6.46, 6.50 | 1.48, 1.66, 1.42 | 1.30 |
| 13 machines of 40 to 760 MB, 8+2 | 7.45, 7.43, 7.40 | 6.87, 6.86, 7.40 | 1.25 |
| 10 machines of 400 MB, 8+2 | 3.67, 3.65, 3.66 | 3.64, 3.63, 3.63 | 1.25 |
| The same, with one machine at half the rate | 7.24, 7.23, 7.23 | 7.22, 7.22, 7.22 | 1.25 |

The slow holder now makes the upload 1.19, 1.33 and 1.15 times as long, against an aim of 1.25 and 5.2 to 5.7 times before. The machine at 0.4 needs 9.1 s for its own
bytes alone. Three other runs of nearly the same code gave it 12.5 to 13.2 s, and one gave the equal machines 9.2 s. I did not find the cause of that spread.

## On 48 machines

One **measured** run of each version had 44 ranks of 400 MB, 32+8, and no badly starved machine. It used the first version of the rules.

| | 0.5.0 | First version |
|---|---|---|
| Commit, s | 4.51, 4.05, 4.18 | 4.18, 3.79, 3.62 |
| The median sender ends | 3.19, 2.80, 2.65 | 3.60, 3.13, 3.20 |
| The last sender ends | 3.99, 3.48, 3.64 | 4.03, 3.57, 3.38 |
| Bytes for each byte | 1.25 | 1.29 |

The whole gain there is the read-back's. Most senders moved two fragments off healthy holders, which the final rules were written to prevent.

## On 68 starved machines, and on ten

One **measured** run of each version, with the final rules and with the other changes to recovery of that time. The hosts' steal differed between the runs.

| 64 ranks of 400 MB | 0.5.0 | After |
|---|---|---|
| Commit, s | 9.28, 8.92, 10.56, 8.46 | 8.63, 6.92, 7.95, 5.70 |
| The median sender ends | 5.43, 4.88, 5.37, 4.23 | 5.33, 5.12, 5.76, 4.19 |
| The last sender ends | 8.34, 7.92, 8.79, 7.58 | 8.21, 6.61, 7.23, 5.32 |
| From then to the commit | 0.94, 1.00, 1.77, 0.88 | 0.42, 0.31, 0.72, 0.38 |
| Bytes for each byte | 1.31, 1.31, 1.25, 1.25 | 1.39, 1.40, 1.29, 1.29 |

Senders used nearly their whole reserve, 2.5 to 2.9 moves each, mostly for the same eight machines. The last senders were still among those, and received 170 to 320 MB instead of
about 500. They sent at about 70 MB/s while they received, and at up to 190 afterwards. A larger reserve or an earlier move might gain another second, and was not tried.

Nine ranks of 0.2 to 1.8 GB on ten machines have no reserve, and sent equal bytes. Their commits took 24.9 and 14.5 s before, and 17.2 and 10.6 s after. The first of those had twice the steal
of the others, so this shows only that the change costs nothing there.

## What failed

- **Progress by the holders' acknowledgements.** In steps of 1 MiB, a healthy machine often showed 0 against a median of 12%. The kernel's send queue gives exact bytes.
- **The fraction that is sent, against the median.** Messages differ in age, so the ratio was either noisy or too lenient: the last sender took 24.8 s with the lenient one.
  A projected duration does not depend on its age. It is noise before a fifth of the upload: 19.9 s without that limit.
- **Blaming the stream that is blocked longest.** If the sender's own link is full, TCP's unfairness picks one, and its copy only adds bytes. A wait now counts only while few
  streams are pending, and not against one that is about to end.
- **`TCP_NOTSENT_LOWAT`,** to cancel fewer bytes. It cost the sender another 0.3 to 0.5 CPU seconds for each GB in wake-ups, and changed no time beyond the noise.

## What stands in the way

**I projected 7 to 8 s at full size, which [measured](time-profile-after-tails.md) 5.6 to 7.6 s, and 10.6 to 13.6 s after notices.** The worst machines of the recorded run sent 85 to 100 MB/s when they received nothing, so their 500 MB take
5 to 6 s. They lose about 1 s before the holders move, and the presence check and the record take 0.6 to 0.9 s.

| Not built | Estimate |
|---|---|
| An idle machine encodes for a starved one | It saves a fifth of the bytes and the encoding, or about 1.5 s of those 5 to 6. It needs a second upload protocol, and must begin before the machine is known to be slow. |
| Less CPU time in Stepmark | The agent and the storage node are a quarter of the busy time. The copies around pyeclib are about 15% of the sender's profile, or 3% of the machine. |
| The presence check beside the read-back | 0.25 s. It would no longer follow the last read. |
| Connections opened before the first commit | Up to 1.2 s, once in a launch |

Ten machines with 8+2 have no reserve, so a slow machine costs them as much as before.

## A regression that was not one

[release-timings.md](release-timings.md) had 6.6 to 7.8 s for the last commit of `stepmark bench --steps 12 --cores-per-worker 2`, against 3.9 and 6.2 s in 0.5.0. That
commit writes and reads 5.3 GB on one virtual disk, and no code on that path differs between the two. Eight unpinned ranks on five cores **measured** these seconds, in mixed order:

| | 0.5.0 | The first fixes | With this change |
|---|---|---|---|
| 200 MB each, on the disk | 4.89, 2.37, 2.44, 1.55 | 2.78, 3.43, 1.87, 2.18 | 3.42, 2.62, 2.11, 1.79 |
| 150 MB each, in memory | 1.04, 1.13, 1.00 | 1.04, 0.96, 1.07 | 1.06, 1.14, 1.06 |

One version varies threefold on this disk, and the versions agree without it. The original command needs 16 cores, and was not repeated.
