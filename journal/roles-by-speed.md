# Roles follow measured speed

## Problem

Of 48 equal VMs, the slowest took 22% longer than the median for the same work, and every step waited for it.
That is over ten times the cost of all checkpoints. Nothing showed it: with one rank 8 times slower, the report
gave 0.13% lost.

## Measuring a step

The worker adds up compute, input and exchange in its progress page (3.9 µs of CPU per step). The agent keeps 30
samples of at least 1.5 s and reports means and quartiles. The leader plans every 1.5 s (1.3 ms at 512 ranks).

DistributedDataParallel waits in C++, so there is no call to time. Counting all the time that a collective is
outstanding would hide the backward pass that overlaps it. Counting only CPU time as compute would hide a machine
that is slow because others use its cores. So exchange is the time that the job's thread was off the CPU between
the last start or end of a collective and the next end.

## Moves

Work is modelled as a rank's weight times its machine's slowness. Only a move separates the two.

| Choice | Alternative, and why not |
|---|---|
| An untried spare has the median speed. Batch 1 tries all spares, and batch 2 corrects it. | A probe on the spares (not built): it would measure other code than the job's, on an idle machine. |
| Speeds and the batch are committed with the held manifest. | Memory of the leader or the agents: lost in a failover or a relaunch, so a heavy rank would move again. |
| From batch 3 on, the slowdown must first have cost two restarts. | The same from batch 1: a 13% gain and a 10 s restart would wait 150 s. |
| A spare's excess fades as `1 / (1 + age / 30 min)`. | An exponential decay with that half-life would retry a machine that is 8 times slower every 3 hours. |

**Simulated** with `experiments/move_convergence.py`, which runs the real planner on constant speeds. Step time over
the median machine's work, mean of 8 seeds. With 88 spares, the batches came after steps 10 and 20.

| 512 ranks | Before | After | The fastest 512 machines |
|---|---|---|---|
| 88 spares, 2% noise per step | 1.364 | 1.121 | 1.118 |
| 88 spares, 4% noise | 1.387 | 1.180 | 1.171 |
| 10 spares, 2% noise | 1.363 | 1.222 | 1.220 |

The maximum of 512 noisy steps is a floor that no assignment removes.

### Two wrong versions

1. A heavy rank moved a second time in 5 of 6 simulator seeds with 4 ranks. The noise estimate of so few ranks is
   itself noisy. I widened it for small jobs, and also multiplied each weight by the whole noise margin.
2. That margin failed on real machines (below). The spares were no random sample: probably the machines that had
   loaded the job last, and all 7 were slower than the median or ran a coordinator. Most moves gained nothing, so 4
   ranks were labelled heavy, and the margin ruled out batch 2. Now 90% of a batch must fail for one move to count,
   a weight has a margin of one standard error, and a gain must exceed 4 standard errors instead of 5.

In 100 simulated jobs each of 2, 4 and 16 equal machines, noise of 3% or 15% then caused no move. A rank of weight 1.6
caused one batch in at least 97 of them with 3% noise. With 15% noise it caused a second in up to half, and a third in one.

## Fragments on machines without a rank

They take equal shares, limited by 80% of the disk, by 125 MB/s and by the upload time. With 512 parts of 400 MB and
8 GiB disks, the disk is the limit: 2.3 GB each per checkpoint, which is 85% of the remote fragments with 85 such
machines. A held checkpoint is spread over all machines, because 2.3 GB would take a receiver at least 9 s. The
machines of a large job's coordinators take no extra share, which protects elections.

## Measured

One run: 48 two-core VMs, 41 ranks of 400 MB, 300 steps, encrypted, a checkpoint every 16 steps at 30 MB/s, with
`experiments/role_variants` and `experiments/role_gains.py`. The output was correct. Traffic uses the VMs' cores.

**Moves, with wrong version 2: no gain.** A step without an upload took 2.03 s before the batch of 7 moves and 2.09 s
after it, 1.29 and 1.30 times the median work. The batch stopped the job for 9.6 s: 6.0 s for the commit and 3.5 s
for the restart. Replaying the run's samples through the corrected planner gives a second batch 12 steps later,
which moves the ranks with work 1.24 and 1.23 to machines of 1.06 and 1.07, for an **estimated** gain of 8%. The
corrected planner has not run on these machines. The 41 fastest of them still included one at 1.09, and noise and
the exchange added about 0.09, so 1.12 was out of reach there.

**Placement**, alternating from one checkpoint to the next, with standard errors:

| Receivers | Checkpoints | Raw C, s | Delay of the mean rank, s | Commit latency, s |
|---|---|---|---|---|
| All but the slowest quarter | 9 | 1.33 ± 0.30 | 1.46 ± 0.04 | 17.9 |
| 7 of 9 remote fragments on spares | 8 | 0.95 ± 0.25 | 1.27 ± 0.03 | 18.5 |

The gain in C is within the noise. Bare sockets had suggested that a rank would lose half of its delay, and it lost
13%. Of the remaining 1.27 s, about 0.8 s is time off the CPU while the upload runs, and 0.3 s is slower execution.
The pause was 0.15 s, nearly all from a fault since fixed that treated the libraries as the job's code. So with
encryption it is sending that costs most, not receiving.
