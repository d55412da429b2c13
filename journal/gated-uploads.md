# Uploading while ranks wait

## Problem

At 512 ranks the median rank waits for 0.7 s of a 2.47 s step, and a paced upload costs C = 2.0 s. A prototype
with bare sockets on 128 machines, which moved bytes only while both ends waited, cut C from 3.3 s to 0.6 s.
[The rules](../docs/internals/protocol.md#gated-uploads) follow that prototype.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| How a rank tells its machine | Messages through the agent: two hops for every wait | A shared page with an interval, and an edge-triggered `eventfd` |
| When a rank counts as waiting | Inside any collective: a large one is itself traffic, and DDP's run beside the backward pass | After 10 ms without data, if the job's thread is blocked |
| Flow control | Not reading the socket: the sender cannot tell that from a slow disk. Credits without an end: one from the last step is spent while the receiver computes. | Credits that expire. The receiver always reads, so the send timeout and the slow-stream rule are unchanged. |
| One closed gate among ten streams | A window of shared stripes: 5 MB of memory for each round, and a step needs 9 rounds | Independent data streams. The parity pass computes their digests, so the holders still detect a changed buffer. |
| The deadline | A burst, which cost the prototype 1.5 s. A low minimum rate from the fourth step (runs 1 to 5). | No minimum rate for half of the duration, and then twice the mean rate |
| The read-back | Gated for up to two steps. It then ended 3.4 to 4.7 s after the last byte, because some holder never waits. | Ungated: 0.5 to 0.8 s. It takes 65 ms of CPU time for a part, mostly on fast machines. |
| `stepmark run` | Gates between its nodes, which share all cores | No gates |

## First version

Two-core AMD EPYC VMs whose traffic passes through tunnels on the same cores, with 400 MB for each rank and steps
of about 2.1 s. `experiments/many_machines/run_stepmark.py` ran each job, `report_cycles.py` printed the samples, and
`experiments/gated_variants` forced the rates of runs 1 to 4. Each run had other machines. Times are in seconds.

| Run | Ranks | Variant | Minimum MB/s | C of each checkpoint | Mean rank's delay | Gated bytes | L |
|---|---|---|---|---|---|---|---|
| 1 | 64 | Early bursts; the faster three quarters receive equally | 17 | About 1.7 on average | About 0.3 | | About 38 |
| 2 | 64 | The same | 10 | About 3 on average | About 0.2 | | About 56 |
| 3, first | 64 | No bursts; all receive equally | 16 | 7.4 | 0.66 | 76% | 41 |
| 3 | 64 | Receivers weighted by idle time | 16 | 3.8, 2.1, 3.3 | 0.27-0.51 | 92-98% | 43-45 |
| 4, first | 64 | All receive equally; guard at the 60% quantile | 16 | 2.8 | 0.35 | 89% | 40 |
| 4 | 64 | Weighted; the same guard | 16 | -0.1, 3.2, -0.5, 2.6 | -0.06 to 0.34 | 94-99% | 43 |
| 5 | 96 | Paced, chosen by the leader | | 1.8, 2.7, 1.0 | 1.31-1.45 | | 19-21 |
| 5 | 96 | Gated, chosen by the leader; slow ranks use every wait | About 11 | -1.3, 1.5, -12.1, 4.6 | 0.14-0.36 | 99-100% | 41-59 |

The leader's log of runs 1 and 2 was not collected, so their figures come from the mean step time at each offset from
a snapshot. In run 5 one machine became 1.5 times slower from step 192 until its rank moved, which spoils the last two
gated samples. Each has only about five quiet steps as its baseline. Against the 69 quiet steps before that, the first
two give **C = 1.6 ± 0.6 s**, a mean rank's delay of 0.29 ± 0.12 s and 0.19 ± 0.21 s in the exchange (two standard
errors, which ignore drift). The leader then returned to pacing, which these figures support. It compared means in
that run, and now compares medians. The output was correct after a killed worker and a killed machine.

On 12 one-core VMs the leader never gated. C was 8.5 to 10.4 s in 6 checkpoints, against 8.7 to 10.6 s in 5 of
`ece3c42` on 12 other VMs at the same time. L was 14 to 17 s against 16 to 19 s.

On one idle 32-core machine, three alternating runs of `stepmark bench --workers 2 --spares 0 --storage-nodes 3
--state-mb 200 --hash-rounds 600 --checkpoint-steps 12` projected 0.94 to 0.99% lost time for `ece3c42`, and 0.91 to
1.02% for `b90b434`, whose default state has 300 arrays.

### Where C went

| Run | Rank | Its quiet wait | Its added work in each step of an upload | Slowest in busy steps | In quiet steps |
|---|---|---|---|---|---|
| 3 | 8 | 0.14 s | 0.25 s | 82% | 47% |
| 4 | 10 | 0.11 s | 0.07 s | 51% | 45% |
| 5 | 7 | 0.18 s | 0.10 s | 34% | 16% |
| 5 | 6 | 0.37 s | 0.21 s | 20% | 6% |

Run 3 is the case of one machine that is nearly always the slowest, with no spare to move to. A rank that falls
behind the minimum rate sends during its step. That makes it slower, so it waits less and stays behind. These ranks
also set L. The floor for a rank that never waits is the 0.3 to 0.6 s that sending 450 MB costs a running step.

## Second version

Sending during a step delays it by [0.57 s for each part](upload-pacing.md#the-senders-own-delay), at any rate. So a lower
minimum rate cannot help a rank that seldom waits, and only adds to L. Waits also come in lumps: a steady schedule forces
bytes in one step that the next wait would have carried. `experiments/gated_replay.py` **simulated** schedules on the
measured speeds of 511 machines. The lost time is for p = 1 and R = 8 s.

| Steps without a minimum rate, and with it | 100 MB/s while waiting | 200 MB/s | 300 MB/s |
|---|---|---|---|
| 0 and 6 | C 0.76 s, L 22 s: 1.47% | 0.64, 22: 1.36% | 0.57, 21: 1.30% |
| 3 and 20, as in run 5 | 0.45, 60: 1.54% | 0.30, 50: 1.28% | 0.24, 40: 1.11% |
| 6 and 6 | 0.60, 36: 1.46% | 0.39, 35: 1.25% | 0.29, 34: 1.12% |
| 12 and 6 | 0.46, 50: 1.46% | 0.29, 47: 1.24% | 0.22, 39: 1.08% |

The optimum is flat, and the slowest ranks' rate during their short waits matters more. **1.1 to 1.25% is thus the
roofline of this design on these machines**, with receivers that cost nothing. A short deadline is the safer choice, because
every busy step has costs that the simulation omits.

Each run below had 64 ranks on other machines and one change from the row above. `experiments/gated_variants` traced every
round. The first checkpoint of each run is omitted, because it had no receiver weights; it cost 1.5 to 3.1 s.

| Run | Change | Median wait | C of each checkpoint | Mean | Mean without the drift of CPU time | In the exchange | L |
|---|---|---|---|---|---|---|---|
| 6 | Schedules of 6 and 6, and 9 and 5 steps | 0.36 | 0.9, -0.1, 0.9, 1.0, 0.6 | 0.65 | 0.56 | 0.17 | 30-35 |
| 7 | 32 s; credits also during the holder's guard; an ungated read-back. A sender uses its guard unless it would finish in 16 s. | 0.33 | 0.7, 1.4, 0.6, 0.5 | 0.79 | 0.68 | 0.45 | 32-33 |
| 7 | No guard at all | 0.33 | 0.9, 0.9, 1.0, 0.6 | 0.84 | 0.73 | 0.41 | 33 |
| 8 | **A sender uses its guard unless it would finish in 26 s.** One machine happened to be nearly always the slowest. | 0.55 | 0.7, -0.3, 0.2, 0.4 | 0.25 | 0.54 | 0.05 | 33 |
| 8 | One machine does 40% more work, with no spare to move to | 0.83 | 0.3, 0.7, -0.7, 0.8 | 0.29 | 0.38 | 0.03 | 33 |

- The trace showed 200 to 350 MB/s for the slowest ranks while they wait. The prototype reached about 100.
- A rank that began to wait within its guard woke no sender, which then slept for up to 0.1 s: about its whole wait.
  Runs 7 and 8 have the fix.
- Runs 1 to 6 classed a rank as slow from its past waits, and let it ignore the credits. The schedule now replaces that class.
- In run 8 the slowest rank sent 390 to 470 MB during its steps, which cost about 0.3 s. The snapshot cost about 0.1 s.

## 512 ranks

[The figures](earlier-measurements.md#release-030-with-512-workers) are from one run. It also passed `--allow-change arithmetic`,
and two requested checkpoints in the first minute gave the leader its paced sample: 3.1 s, with a mean rank's delay of 1.05 s.
The gated samples were 0.18, 0.45, -1.22, 1.26, 0.77, 0.40, 0.20 and -0.71 s. A step varies by 0.1 s, and each sample compares 15
steps with 6 or 7, so I trust the corrected 0.49 s more than their mean: runs 6 and 8, the
[comparison at 64 ranks](comparison-64.md) and the simulation all lie between 0.25 and 0.65 s.

| Part of C | Seconds | Source |
|---|---|---|
| The snapshot | 0.06 for the mean rank; 0.15 ± 0.19 corrected | Measured |
| The exchange | 0.08 ± 0.12 | Measured |
| The rest, mostly slow ranks that send during their steps | About 0.25 | By subtraction; run 8 traced it |

That gives 1.3%, which misses the target of 1.1% and is 0.1 to 0.2 points above the simulated roofline. Every commit took the whole
schedule, so some rank always reached its deadline. The step took 1.40 times the median work before the batch of moves, and 1.37 after
it, but the first figure rests on three steps. A failure reached its election after 0.55 s, and a killed leader after 0.94 s.

The silent machine was destroyed by a call that took 8 s, so its R counts from its last message. From the start of that call it is 11.5 s.

## Wrong guesses

- **One waiting end is better than none.** Bytes that were due within a step were sent at once if either end waited.
  Nine waiting senders then hit a computing receiver together, which delayed its step by 0.3 s and made it the slowest.
- **Leaving out the slowest quarter is enough.** The next ranks had no time for a third more fragments. With weights
  by idle time, the gated share rose from 76-89% to 92-99%.
- **A lower minimum rate is cheaper.** The cost of a busy step stayed at 0.06 to 0.15 s, and there were more of them.
- **Credits bound the queues, so the guard is needless.** With every rank sending until the step ended, each exchange
  took 25 ms longer (run 7).
- **Spreading the late streams over a round is smoother.** It halved the minimum rate by mistake, and
  [earlier runs](upload-pacing.md) found small sends dearer, so it was removed.

## Not tried yet

- A slow rank sends its 400 MB once, without parity or a local fragment, to a spare that encodes it.
- Moving a rank because of its upload's cost. The planner sees only quiet and busy steps together.
- An earlier deadline for a rank that never waits. It would shorten L by up to 6 s.
