# The last rank of a step

## Problem

With 480 ranks, the median rank works for 1.54 s and the last for 3.03 s ([time-profile.md](time-profile.md)). Two batches of moves
stopped that job for 37 s and gained nothing. The target is steps that are 5% shorter, including the cost of moves.

**No kind of move reaches it.** Nor do fewer wakeups of Stepmark's own processes: I projected 7%, and [475 ranks showed none](time-profile-after-tails.md#what-stands-in-the-way).

| Change | Shorter steps | Evidence | In the product |
|---|---|---|---|
| The launcher and the relay sleep | None; 7% was projected | Measured with 475 ranks | Yes |
| Spares of a launch by steal time | 1.0 and 3.8% for minutes, then none | Simulated | Yes |
| The spare of a lost rank by steal time | 0.02 to 0.2%; for 8 ranks 0.1 to 1.7% | Simulated | Yes |
| One batch in a long job | 0 to 3.7% of a night | Simulated | Yes |
| Repeated batches | At most 0.3 points more than one, and down to -2.7% | Simulated | Removed |
| Swaps at a recovery | 0 to 3.4% for minutes | Simulated | No |
| A hand-over without a restart | 0, 2.6 and 5.1% on three traces | Simulated | No |

These gains overlap, so they do not add. The scripts are in `experiments/step_tail/`. The traces *first* and *second* are the run's two long
stretches, 8 minutes apart, on the 463 machines that had a rank in both. *Earlier* is `machine_speeds.csv`, from another cluster, without steal times.
17 machines of a trace stand in for the spares.

## Stepmark's own share

The last rank works for 2.91 s with 1.80 s of CPU time. The agent, storage node, relay and launcher use 0.16 s in that step, and no
coordinator ran beside it. Its pause between steps is 0.01 s. So my first conclusion was that Stepmark causes next to nothing.

But the worker loses 1.11 s, and its machine reports 2.74 s of steal time. The second core thus waits 1.6 s for very little work. My hypothesis
is that a host divides a VM's weight between its runnable cores, so that each wakeup of the idle one takes weight from the worker's.
The host's scheduler cannot be seen from a guest, so only the effect was tested.

**Measured** with `measure_placement.py` on 48 two-core VMs for 300 s, with about 800 steps in each mode. Four stand-in helpers wake 64 times a
second in all. Each machine draws a mode for each step. ± is two standard errors.

| Mode | Stolen from the worker, relative to neighbouring steps | Its wait in the guest's run queue, ms | Mean step, s |
|---|---|---|---|
| The kernel places all | 1.26 ± 0.16 | 7 | 1.460 |
| No helpers | **0.82 ± 0.18** | 3 | 1.451 |
| The same CPU time in one burst a second | 0.89 ± 0.12 | 22 | 1.471 |
| Worker and helpers pinned to separate cores | 1.16 ± 0.22 | 3 | 1.459 |
| All on one core | 0.75 ± 0.09 | 91 | 1.535 |
| The worker changes its core when starved | 1.12 ± 0.18 | 7 | 1.459 |

Pinning and migrating gain nothing. The three modes that rarely wake the second core lose 29 to 40% less to the host. One core for all would
cost more than it saves, above all during uploads.

Most wakeups were polls: the launcher's loop at 20 Hz, its request to the relay at 5 Hz, and the relay's read of the coordinators' addresses at 10 Hz. While
a job runs, the launcher now waits for a new status, SIGTERM or a node's exit, and the other two poll about once a heartbeat or second.
**Measured** on one host from `schedstat`, for all threads of a machine whose steps sleep, in three alternating runs:

| Heartbeat | Wakeups a second, before | After | CPU ms a second, before | After |
|---|---|---|---|---|
| 0.8 s, set as for 480 ranks | 66, 65, 64 | 25, 26, 25 | 23, 21, 24 | 13, 12, 12 |
| 0.2 s, up to 120 ranks | 79, 80, 78 | 56, 55, 57 | 30, 31, 32 | 28, 28, 24 |

The cost: in a large job, a launcher learns that the job has left the state `running` up to 0.6 s later. That delays an extra agent's start and the command's exit.

**Projection.** The helpers cause 35 ± 17% of the stolen time, and 61% of their wakeups are gone, so a worker loses about 20% less. On the recorded steps that shortens a step by 7.1%
(`report_costs.py`), or by 3.5% if it loses 10% less. It assumes that the effect is linear in the wakeups, and that it holds for hosts that steal several times as much as
those 48 did. It ignores the wakeups of the network's tunnel and of the sampler.
`polling/sitecustomize.py` alternates both behaviours within a real run, and measures it.

## Steal time

An agent reports a 30 s moving average of its machine's steal time. A new leader therefore has it with the first reports, and the record stores nothing.

- It shows on idle machines. For 86 spares that got a rank, it correlates by 0.61 with their next 20 steps. Those under 0.015 of their CPU time took 1.02 times the median, and those over 0.15 took 1.32.
- Averages of 3 to 10 s predict the next few steps better, and those of 100 s the next 20 steps of a spare (0.65). I chose 30 s on this run, for both.
- Only an excess of 0.02 over the median machine counts. So equal machines, and several commands on one host, keep their order by name.
- A download raises the steal time. Without a freeze of the estimates, the choice of a spare cancelled its own download in the simulator.

`replay_spares.py` **simulates** the choices against arbitrary ones, until the end of a stretch:

| Choice | First | Second |
|---|---|---|
| The spares of the launch, from 2 s of steal time | 3.8%; -0.4% in the second | 1.0% |
| One lost rank, among random spares or among starved ones | 0.02%, 0.16% | 0.03%, 0.05% |
| Eight lost ranks | 0.13%, 1.7% | 0.17%, 0.41% |
| Also swapping the slowest ranks with the other spares, after one loss | 3.4%, 0.2% | 2.1%, 1.3% |

The launch's row is an upper bound, because a launch does not wait for its last agents, and those are often the starved ones already. This also explains the real batches: the planner took
untried spares for median machines, and its second batch returned ranks to machines that the first had left. Seven of the 15 slowest machines of the first stretch had got their rank by a move.

A swap at a recovery is not free. It adds downloads, of 2.75 s in the median and up to 7 s, to a recovery that may need none. With a failure every three hours, its gain of minutes is
under 0.3% of a night. I did not build it. The opposite existed, and is [fixed](bugs/slow_spare_takes_restarting_rank.md): a recovery could give a healthy rank to a slow spare.

## Batches with a restart

Leaving out the 17 slowest machines gains 5 to 10% for 30 s, then about 3% for 15 minutes, and under 1.5% at the end of the run. No trace is longer than 20 minutes, so
`replay_batches.py` builds two nights of 10,000 steps. In the *permanent* one each machine repeats its own steps, which favours moves. In the *fading* one it continues
after each stretch as a similarly slow machine. A batch costs 10.5 s; 9 or 12 s changes the first row by about 0.5 points, and the others by less than 0.2.

**Simulated** percentages of the night, as means of four draws, with the number of batches:

| Policy | Recorded, fading | Recorded, permanent | Earlier, fading | Earlier, permanent |
|---|---|---|---|---|
| Every 100 steps | -1.3 (100) | -0.5 | -2.5 | -2.7 |
| Every 300 | -0.1 (34) | 2.8 | 0.2 | 0.2 |
| Every 1,000 | 0.0 (10) | 4.0 | 0.4 | 1.2 |
| Once | -0.1 (1) | 3.8 | 0.1 | 2.9 |
| 0.5.0 | -0.6 (27) | 4.1 (5) | 0.2 (12) | 2.8 (2) |
| **Now** | -0.1 (1) | 3.7 (1) | 0.1 (1) | 2.9 (1) |
| 0.5.0, with one machine 1.5 or 2 times slower | 0.6, 10.1 | | 6.9, 28.1 | |
| **Now**, with one | 1.1, 10.6 | | 7.2, 28.2 | |

I had expected to keep only the move off a clearly slow machine. But one batch costs 0.01% of 30 hours, and has nearly all of the gain if differences last, which a few minutes cannot show.
So a long job makes one, and otherwise ranks move only off a machine whose lower quartile exceeds the remaining machines' upper quartiles. The expected maxima, the shrinkage of
medians and the threshold for retries are deleted. The thresholds were set once, from the quartiles of these same traces, and not searched. **A gain of that batch has still never been measured.**

The costs: a job with less than about an hour left makes no such batch, where 0.5.0's replay gained 15 to 21 s in 17 minutes. And a machine that costs less than a quarter of each step keeps its
rank until it has cost two restarts.

## A hand-over without a restart

In the three paced uploads, about 20 of the slowest ranks each sent 535 MB and received nothing. They lost 0.99, 1.09 and 2.53 s (`report_costs.py`). For 400 MB, that is **0.60, 0.64 and 1.5 s
times the source's slowness**. It includes coding, encryption and the other uploads' load on the hosts. Bare sockets on quiet hosts cost 0.3 s.

`replay_handover.py` adds a transfer of 2.75 s, a load of 1.5 s, and the spare's catching up at its own recorded speed. It charges nothing for the snapshot, the forwarded sums or new connections.
**Simulated** percentages; the three parameters are tuned on the other stretch, and in parentheses on the scored trace:

| Sending costs | First | Second | Earlier |
|---|---|---|---|
| Nothing | 8.5 (9.4) | 8.6 (10.4) | 3.8 (3.8) |
| 0.3 s | 3.5 (7.2) | 6.7 (8.4) | 2.4 (2.7) |
| **0.6 s** | **2.6** (4.0) | **5.1** (7.1) | **0.0** (1.1) |
| 1.5 s | -1.5 (0.0) | 0.3 (3.8) | 0.0 (0.7) |
| Nothing, but only while the source waits | 1.8 (5.0) | 3.7 (3.9) | 2.0 (2.4) |
| 0.6 s, and the source goes on as a second copy | 2.7 (4.0) | 5.9 (7.9) | 1.0 (1.3) |

At the lowest recorded cost, the two stretches average 3.9%, against arbitrary spares. That is under 5%, so it is not built. It would also have the limits of [rank-replay.md](rank-replay.md),
and repeat a step's side effects.

## What stands in the way

1. **The slowness moves faster than a state can.** The excess over 2 s has an autocorrelation of 0.46 after one step, 0.27 after 10 and 0.15 after 20. A restart costs 3 to 4 steps of all ranks.
2. **A source must send exactly while it is the slowest.** That cost takes more than half of a hand-over's gain.
3. **Most stolen time is the hosts'.** Without any, the recorded steps would be 32% shorter. Without any helper they would be 12% shorter, by the projection above, and heartbeats must remain.
