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
- **The new version is no faster here.** Its recoveries took 0.1 to 0.4 s longer, and I did not find out why. Its changes aim at large states,
  long commits and long set-ups, and this job has none of them.
- The effective L predicted 0.3 s less rework for a lost machine than in 0.4.0, and the run shows none: 1.32 s against 1.33 s. Eight recoveries
  finished an attempt, where the formula expects about 18. So **this run does not validate the effective L**.
- The formula omits what follows a recovery, such as the start of new standbys. That probably explains the row "otherwise". The report
  measures it as `later_delay_seconds`: 0.11 s and 0.04 s for each fault here.
- The formula is of first order, and gaps here are only twice the interval. That makes its rework too high, so the errors partly cancel.

I planned 110 faults in 13 minutes, from a trial with longer gaps and five faults. 3,200 steps are enough for that.
