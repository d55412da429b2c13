# When to replace a straggler

## Problem

One rank stalls, and the coordinator cannot know for how long. Waiting costs the stall. Replacing
the rank costs the time already waited plus R, the work since the last checkpoint and the recovery.
The requirement is concrete: a stall of 40 s must cost less than 40 s, or be waited for when a
rollback would cost more. A rank that never returns must always be replaced.

## Options

1. **Timeout = max(10 s, R).** The classic rent-or-buy rule, and the first implementation. It never
   costs more than twice the optimum, whatever the stall's length.
2. **A threshold.** If the shortest safe timeout plus R is below 40 s, replace the rank at that
   timeout. Otherwise wait for max(45 s, R). The constants are multiples of the failure timeout.
   The shortest timeout is 10 s, or 5 s when the kernel reports the worker as stopped.

Measured with `experiments/straggler_cost.py`: seconds until the job passed the stalled step. 4 ranks
and a spare, default timeouts, steps that sleep 0.1 s (a control-plane test), one run for each cell,
12 clusters at once on a shared machine. The first row uses the automatic interval. The others use
46 s, the automatic interval for a checkpoint that costs 0.1 s.

| Checkpoint age | Group stopped, 1 / 2 | Worker stopped, 1 / 2 | Hung in user code, 1 / 2 |
|---|---|---|---|
| 0.5 s | 5.7 / 5.9 | 11.2 / 6.1 | 11.2 / 11.2 |
| 2 s | 7.3 / 7.3 | 12.8 / 7.7 | 12.8 / 12.6 |
| 24 s | 29.8 / 29.4 | **49.3** / 29.7 | **49.1** / 34.7 |
| 43 s | **48.4** / **48.5** | 40.4 / 40.2 | 40.3 / 40.4 |

Option 1 fails in the middle of the interval: it waits R and then pays R again, which is more than
40 s for every R from 20 to 40 s. Option 2 is in use. Its price, by calculation: a stall of 11 s at
R = 29 s costs 39 s where option 1 waited 11 s, and a rank that never returns at R = 31 s costs 76 s
instead of 62 s. It is tuned to stalls of 40 s; `--step-timeout` overrides it. To rerun option 1,
replace the threshold in `FailureDetector._get_timeout` with
`timeout = max(2 * config.failure_timeout, rollback_seconds)`.

## A stopped process group

Late in the interval it cost 48 s, and with a longer interval up to the whole of it: the coordinator
saw only silence, as from a dead machine.

| Option | Result |
|---|---|
| Wait 45 s for every silent rank if R is above 35 s | By calculation, at a 46 s interval it gains 1.8 s for a stall and loses 11.3 s for a death; at 190 s, 65 s and 33 s. It breaks the limit of 8 s for a dead machine. |
| The launcher reports that a signal has stopped its agent | A scheduler's suspension and a frozen container stop the launcher too. |
| The agent's kernel still acknowledges TCP | Chosen |

The leader sends a small message to a silent agent every T/6, and reads `tcpi_last_ack_recv`. While the
last acknowledgement is younger than T/2, the agent gets the timeout of a stopped worker. Without a spare
it always gets the long one, because the job would otherwise wait for it and then roll back as well.

This option was first rejected, because a machine that hangs in swap or on its disk acknowledges too,
as does a TCP proxy in front of a dead one. That price is now paid: such a machine is treated like a
hung worker. A paused virtual machine acknowledges nothing, and counts as dead.

Two hazards were found by reading. Repeated directives could fill the stopped agent's receive buffer,
after which acknowledgements become rare, so they are not repeated to it. And an agent that wakes before
its worker reports that all ranks have been blocked for 40 s, which looks like a failed link, so its
stall counts from the wake. A test found a third: the first version applied `--step-timeout`, so a job
with long steps waited an hour for a stopped agent. That option now only shortens this wait.

Measured as above with the 46 s interval, one run each, at a load average of about 70 on 32 cores:

| Stall of 40 s | Checkpoint age | Delay |
|---|---|---|
| Group stopped | 2, 24, 34, 43 s | 7.5, 29.5, 39.1, 40.1 s; the last was waited for |
| Worker stopped | 34 s, just below its threshold | 39.2 s |
| Hung in user code | 29 s, just below its threshold | 39.6 s |

An agent whose packets a routing rule dropped, at an age of 41 s, was declared lost after 5.0 s.

## A rank that computes

Rank 0 evaluated for 45 s while the others waited. It was evicted after 10 s and again after 40 s.

A larger default timeout would slow the recovery from every hang, and a call that announces a long step
would leave the default wrong. So the agent samples the CPU time of its worker's process tree once a
second. While that grows by 5% of a core, the delay counts as work: the timeout starts when it ends, and R
includes it. Two evaluations of 45 s, one of them in a child process, now cause no eviction.

An endless loop gives the same evidence, so the evidence expires after 10 minutes. That is the price: a
spinning worker was replaced after 10 to 45 s before. A longer evaluation is evicted once if it ends
within 40 minutes, and its duration is then remembered. One that only waits for I/O is still evicted until
its duration is learned.

## What went wrong on the way

- **An eviction just after the stall had ended.** With option 1, the stopped worker at age 43 s was
  waited for, resumed, and was then evicted. It had taken a snapshot at once, and the commit set R
  to nearly 0, while its agent's reports still carried the progress sample from before the resume.
  A stall is now never counted as older than the rollback point.
- **R left out the current step.** It was measured up to the straggler's last progress, so after a
  step of 120 s on all ranks, one that was 10 s late looked cheap to replace. R now runs up to the
  time at which the first rank began to wait.
- **The first version of that fix never evicted a job hung on all ranks.** Nobody waits there, so R
  grew as fast as the stall. A unit test caught it; the 30-minute limit now ignores R.
- **Two hangs were never detected:** code after the loop, and `--step-timeout` with a single rank.

## False evictions under load

Upload threads run at nice 10 and share a GIL with the heartbeat. The guess was that a starved
thread that holds the GIL would delay heartbeats past 5 s. It did not happen.
`experiments/evictions_under_load.py`, 4 ranks of 64 MB, all processes on 2 cores, 60 s, one run each:

| Busy loops | Evictions | Aborts | Commits | Commit latency |
|---|---|---|---|---|
| 8 | 0 | 0 | 11 | 4.1 to 6.2 s |
| 32 | 0 | 0 | 1 | 43 s |

The low priority shows in the commit latency instead. `normal_priority` in `experiments/ablations` removes the
priority difference; it was not measured here.

## A failed link

`experiments/faults_in_namespaces.py` drops one direction between two of 5 machines with nftables.
The right pair was named, and one new generation sufficed: steps continued after 10.5 s with a spare
and 13.1 s without. Three further commits took 6 s in both cases. That is probably one upload
timeout, because the same link also leads to a storage node.

## A slow holder during a restore

A holder that delivers slowly never reaches the socket timeout, so it set the duration of the
restore. A read is now postponed once half of the fragments have arrived and it has taken 1 s plus 3
times the slowest of them. It returns to the end of the queue, so no fragment is given up. Measured
in one process, for 400 MiB in 8 + 2 fragments with one reader throttled to 10 MiB/s, three
alternating runs: 5.12 to 5.14 s before, 1.66 to 1.70 s after, and 0.19 to 0.43 s with no throttle.
