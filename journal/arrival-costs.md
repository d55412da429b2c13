# The cost of an upload, from the ranks' arrivals

## Problem

At [480 ranks](time-profile.md), a paced upload cost about 7 s and a gated one about 0.5 s, but one sample of either varies by 3 to 4 s. The leader
chooses the mode and the interval from those samples. The target of 0.95% lost time, for p = 1, needs C = 0.12 s at L = 43 s and R = 9 s, or 0.3 s at L = 13 s.

**The choice is now more reliable, and gated uploads have fresher holders. The target is missed:** the recorded run projects to 1.3% (0.5 to 2.4%)
by arrivals and 2.4% (0.5 to 4.5%) raw, with R = 15 s. Its four gated samples cannot tell the target from the noise.
[Later runs](tails-comparison.md) measured a gated C of 3 to 11 s where the first estimates said under 1 s.

## The estimator

A step is its *lead*, by which the last rank's work exceeds that of the rank at the 99th percentile, and a *common* rest, which includes the exchange.
The lead has most of the noise, but it is also where a starved sender delays the job. So neither the percentile nor the step time is right alone.

| Question | Rejected | Chosen |
|---|---|---|
| What ranks report | Totals: no percentile of a step follows from them. Each step in the heartbeats: large jobs omit heartbeats. | At most 64 blocks of steps with each checkpoint's snapshot, 267 bytes |
| The lead's delay | Left out: wrong with a rank that is always last. Counted only if significant: paced uploads then seemed to cost about 0.7 of the truth at 480 ranks. | Shrunk by its own noise, assuming that it is as large as the common delay unless the samples prove more |
| The baseline | The quiet steps before: biased by a drift | Interpolated between those before and after |
| Where a sample ends | At the commit, which [falls into a step](bugs/commit_step_counted_for_next_upload.md) | At the next snapshot, so it is known one commit later |
| The first samples | A cap of four times the prior, and a second prior from the mean rank | The lower of the first two counts. A mode that seems too cheap corrects itself. |
| History | 15 samples without a fifth at each end | 60 without a tenth. A change of the machines takes longer to show. |
| An estimate near 0 | Clipped at 0, which shortened the interval | At least its own standard error |
| Probes of the other mode | Every 32nd checkpoint, which added 7.1 s / 32 = **0.22 s to the mean C** | A second sample after 8, then at most 1% of the lost time |

I had hoped to delete code, and added about 150 lines. At 16,384 ranks, a commit's samples and weights take 0.10 to 0.28 s of the leader's CPU time, against
0.07 to 0.21 s (**measured** in three alternating runs of six commits). Every heartbeat is 19 bytes shorter.

On three one-core launchers, with one rank always last, the leader's estimate was 0.33 s where 8 paced uploads **measured** 0.32 ± 0.06 s raw.

## The replay

`experiments/mode_replay.py` resamples recorded steps into nights of 240 checkpoints, plants delays, and drives the leader's own code of either version.
All figures are **simulated**. I tuned on the trace `first`, and scored on `second` and on `speeds`, which is from other machines. I saw `second` at 480 ranks once
before the last change, the floor, so only `speeds` is wholly unseen.

| Plan | A paced upload costs | A gated one |
|---|---|---|
| recorded | 7.6 s, mostly on late ranks | 0.5 s on all ranks |
| close | 2.7 s | 1 s on the slowest rank |
| dear exchange, dear slowest | 2 s | 4 s in the exchange, or on the slowest rank |
| free core | 0.1 s | 0.1 s, with a longer L |

Each row has four nights on each of six fleets: 480, 64 and 10 ranks, uneven ranks, one rank always last, and a drift of 40%. Entries are percentages, for 0.5.0 → now,
with the worst night in brackets. Probes count as wrong choices. The outlier is one stall of 60 s, mostly in one of the first three uploads.
The excess is the lost time, without recoveries, beyond that of the best mode and interval. `experiments/mode_replay.txt` has every fleet.

| Trace | Plan | Right choices | With an outlier | Excess |
|---|---|---|---|---|
| `second` | recorded | 95.8 (85) → 98.3 (97) | 94.4 (78) → 98.2 (95) | 20.1 → 9.0 |
| `second` | close | 54.7 (3) → 85.4 (2) | 56.2 (3) → 82.0 (3) | 17.6 → 7.9 |
| `second` | dear exchange | 96.0 (85) → 97.0 (95) | 95.0 (85) → 97.2 (95) | 3.1 → 2.6 |
| `second` | dear slowest | 96.1 (88) → 94.8 (78) | 95.0 (85) → 95.7 (91) | 3.1 → 4.1 |
| `second` | free core | 92.5 (79) → 98.1 (97) | 88.8 (48) → 92.0 (47) | 10.5 → 2.7 |
| `speeds` | recorded | 96.7 (97) → 98.7 (98) | 93.1 (85) → 98.7 (98) | 15.3 → 6.8 |
| `speeds` | close | 89.3 (32) → 95.1 (66) | 88.3 (48) → 95.0 (68) | 5.1 → 3.4 |
| `speeds` | dear exchange | 96.7 (94) → 97.1 (97) | 94.3 (85) → 97.1 (97) | 2.3 → 2.1 |
| `speeds` | dear slowest | 96.6 (94) → 96.3 (94) | 94.3 (85) → 96.3 (95) | 2.4 → 2.8 |
| `speeds` | free core | 94.7 (59) → 99.4 (98) | 93.8 (72) → 96.6 (55) | 4.8 → 1.3 |

- **0.5.0 already chose right for the recorded costs.** Its loss there came from probes and from estimates that were 12 to 54% too high.
- **95% is missed for close costs on noisy machines:** 46% at 480 ranks of `second`, against 18%. The gated cost is then all in the lead, whose samples vary by 4 s,
  and the modes break even at about 1.7 s. An early run of high samples can keep the dearer mode for a night.
- **An outlier still changes some nights** with a free core. It leaves only one true paced sample, and a noisy one can then decide.
- A delay of only the slowest rank is found later than before: 93.6% against 95.1% at 480 ranks of `second`, and 91.0% against 94.1% with a drift.
- With one rank, which never waits, both versions always pace. The median estimate is within 5% of a cost of 2 s or more.

| Tried on `first` | Result |
|---|---|
| Probing whenever the other mode's confidence interval overlaps | 62 → 69 to 77% for close costs, but 96 → 93 to 94% for a dear slowest rank, and as much excess overall |
| A percentile that follows how many ranks are ever last | 82 → 72% with close costs and a rank that is always last, and 84 → 92% with a free core |
| The same with the 95th percentile; 32 samples; a fifth trimmed | No better |

## What a gated upload still costs

These are **measured** in the recorded run, with two standard errors, except the starved sender's delay.

| Part | Seconds | Source |
|---|---|---|
| A starved sender's bytes outside its waits | 0.14 to 0.55 | 200, 158 and 14 MB in three uploads of 42 s, times [1.1 to 4.4 s for each GB](short-commits.md#on-68-machines) |
| The exchange | 0.24 ± 0.30 | 0.160 s in the 26 steps with over 50 senders, against 0.124 s |
| The snapshot, which is also c | 0.23 ± 0.07 for the slowest 5% of the ranks; 0.09 for the faster half | Seven local snapshots: pauses of 0.06 and 0.03 s, and 0.08 and 0.06 s without a core in the two steps |
| The read-back | None seen; 1.0 to 1.5 s of L | |

### Starved holders

In two of the four gated uploads, the last senders were also holders: each received 570 to 590 MB in the waits that its own part needed. In the first, about 30 other
senders waited for two such holders until the deadline, while 90% had finished after 25 s. The weights came from the previous commit, and slowness moves within tens of steps.
They are now computed two steps before the snapshot, and discounted by steal time. `experiments/time_profile/report_receivers.py` **replays** that on both stretches:

| Weights | Steps whose last rank is a holder | The least that a holder waits in 8 steps |
|---|---|---|
| 20 steps old, as in 0.5.0 | 58%, 45% | 4.0 s, 4.8 s |
| 20 steps old, with steal time | 56%, 45% | 4.1 s, 4.8 s |
| 2 steps old | 39%, 26% | 4.9 s, 6.7 s |
| **2 steps old, with steal time** | 28%, 21% | 5.6 s, 7.1 s |

The gain in C and L is not measured. One machine has no starved holders, and the replay does not model the transfers.

### What did not help

- **An earlier deadline.** 99% of the senders of two uploads had finished after 26 and 30 s, so I expected L to be cheap to cut. But the one upload with 17 s instead of 42 s
  forced 444 MB on its worst sender, not 124 MB on average. If its machines were no worse, that saves 0.2 points through L, and costs 0.3 to 0.9 through C. The leader's model stays.
- **Sealing with one thread fewer.** I blamed the seal for the time without a core. On two cores here it was 40 ms in one run with the change, and 22 and 38 ms in two without.
  It comes with the worker's background copy and digests.
- **A direct copy.** `experiments/snapshot_delay.py` **measured** 67, 76 and 75 ms for a snapshot with `--no-background-copy`, and 58, 64 and 72 ms without, alternately.

### What stands in the way

The slowest rank moves about 70 MB/s in its waits, and has 533 MB to send. If an idle machine encoded for it, it would send 133 MB less, which is about what it now sends
during its steps. That was not built. The snapshot's 0.23 s on the slowest ranks alone exceeds the C that the target allows at this L.

With `--checkpoint-steps` and `--snapshot-seconds`, a local snapshot one step before a checkpoint still makes all ranks wait for the next permit: 1.4 s at step 208.

## Measuring on real machines

`experiments/time_profile/alternate_modes` forces the modes in turn, and `report_costs.py` prints each upload's raw cost, its cost by arrivals and the leader's estimate.
The cost by arrivals omits the lead, so claim a target only from the raw one. For the recorded run, with 95% intervals:

| | Samples | L | Raw C | By arrivals | The leader of 0.5.0 |
|---|---|---|---|---|---|
| Gated | 4 | 38 s | 2.0 ± 6.6 | 0.33 ± 1.6 | 2.4 |
| Paced | 3 | 15 s | 7.3 ± 8.9 | 5.0 ± 2.8 | 5.2 |
| Local snapshots | 8 | | 0.30 ± 0.67 | 0.31 ± 0.25 | |
