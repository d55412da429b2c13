# The projection against 200 random faults

The [earlier check](two-level-validation.md) had 15 faults, whose rework alone varied by a point. Two runs with about 200 faults each lost
**57.7%** and **54.1%** of their time, and the formula gives **56.2%** and **55.1%** from their own figures. Both outputs equal the model's.

## Method

Commit e4dfd156 and 0.4.0 (a9496af) ran at the same time, once each, on three cores each of a 32-core machine. **The machine was shared:**
other programs used its other cores and its disk, with load averages of 43 to 88. Quiet steps got over 99% of a core.
From `experiments/many_machines/`, with `--python` for the second version:

```sh
taskset -c CORES python random_faults.py RESULTS --workers 2 --checkpoint-steps 16 --snapshot-seconds 0.5 \
    -- --steps 5000 --state-mb 20 --state-skew 0.5 --hash-rounds 170 --exchange-mb 0.1
```

Four `stepmark node` launchers ran two ranks of 10 and 30 MB, with steps of 0.093 s of fixed work. Both runs had the same seed. Faults came
an exponential 2.7 s after the last recovery. Half killed a launcher with its nodes, a quarter killed a worker, and a quarter sent SIGTERM.
A machine restarted at once with its disk, so no run had a failure timeout, a lost disk or a set-up.

## Results

The predicted rows apply the formula to each run's intervals and fault counts. All others are measured, and ± is a 95% interval.

| | e4dfd156 | 0.4.0 |
|---|---|---|
| Faults; duration | 202; 1,096 s | 188; 1,009 s |
| C; c | 75 ± 32 ms; 48 ± 6 ms | 62 ± 25 ms; 43 ± 4 ms |
| Mean L; effective L | 0.79 s; 0.5 s | 0.78 s; 0.78 s |
| Whole cost of a lost machine; of it, the recovery | 3.79 s; 2.45 s | 3.68 s; 2.31 s |
| The same for a killed worker | 1.39 s; 0.83 s | 1.24 s; 0.65 s |
| The same for a notice | 1.65 s; 1.42 s | 1.25 s; 1.04 s |
| Lost to interruptions: observed; predicted | 50.6%; 51.1% | 48.1%; 50.6% |
| Lost otherwise: observed; predicted | 7.1%; 5.1% | 6.0%; 4.5% |
| **Lost in all: observed; predicted** | **57.7%; 56.2%** | **54.1%; 55.1%** |

## What it shows, and what not

- The recovery's fixed cost and a notice's cost are measured inputs of the prediction. It predicts the repeated work and the checkpoints'
  share, which are about two fifths of the loss.
- **The new version is no faster here.** Its recoveries took 0.1 to 0.4 s longer, which [is no longer so](#the-slower-recoveries). Its changes aim at large states,
  long commits and long set-ups, and this job has none of them.
- The effective L predicted 0.3 s less rework for a lost machine than in 0.4.0, and the run shows none: 1.32 s against 1.33 s. Eight recoveries
  finished an attempt, where the formula expects about 18. So **this run does not validate the effective L**.
- The formula omits what follows a recovery, such as the start of new standbys. That probably explains the row "otherwise". The report
  measures it as `later_delay_seconds`: 0.11 s and 0.04 s for each fault here.
- The formula is of first order, and gaps here are only twice the interval. That makes its rework too high, so the errors partly cancel.

I planned 110 faults in 13 minutes, from a trial with longer gaps and five faults. 3,200 steps are enough for that.

## The slower recoveries

`report_phases.py` splits each recovery by the leader's events. Profiles of the new worker, from the call of the function to its first step, were equal in both versions: 0.36 s under the profiler.
So my guess of further imports was wrong. Two things slowed a notice:

- **The evacuation** ran at full speed beside the held commit, while 0.4.0 paced it. [The ranks now come first](notices.md#the-ranks-come-first).
- **The handover** took 0.4 to 1.2 s in both versions, if the notice struck the leader's machine. Storage nodes reported the resignation only with their next heartbeat, and the successor
  then waited for the resigning coordinator's turn. In six simulated handovers, the election began after 0.17 to 0.35 s. Skipping that turn gave 0.09 to 0.19 s, and the immediate report then 0.04 to 0.07 s.
  On real processes, no new generation now followed the held commit by more than 0.06 s.

These are **measured** seconds from the fault until all ranks begin a step, in three alternating runs of each version. The job is the one above, with 300 steps, `--kinds kill-worker,notice` and
`--mean-fault-seconds 1.8`, on four cores of a shared host whose load fell to 12 meanwhile. All outputs equalled the model's.

| Fault | 0.4.0: count; median; each run's mean | 1e2507c0 |
|---|---|---|
| A killed worker, without a newer local snapshot | 5; 0.34; 0.33, 0.49 | 5; 0.34; 0.40, 0.50, 0.30 |
| The same with a commit of the local snapshots | 7; 0.44; 0.44, 0.46, 0.45 | 7; 0.46; 0.44, 0.48, 0.46 |
| A notice | 14; 1.09; 1.56, 1.18, 1.17 | 15; 0.98; 0.97, 1.01, 0.95 |

An earlier set of six runs, before the handover's fix, gave means of 1.16 s and 1.28 s for a notice, and 0.50 s and 0.49 s for a kill with a commit.
That commit ends 0.02 to 0.04 s later than in 0.4.0, probably because the manifest files are synced in a round of their own. A busy disk would multiply that, which may explain the 0.18 s above.

A killed launcher took 2.80 s and 2.83 s, in one simultaneous run of each version with four such faults. Up to 2.5 s of it are the wait for the agent to restart with its local snapshot. The leader cannot tell a dead launcher from a
relay that restarts, and a wrong guess would cost a whole interval, so the wait stays.
