# Estimating a cost that is smaller than the noise

C should be about 0.3 s. A step of 2 s varies by 0.11 to 0.38 s on shared VMs, and a checkpoint overlaps 8 to 16 steps.
Eight checkpoints of 512 ranks gave 0.17 s, with an interval of -0.50 to 0.83. The aim was an unbiased estimate within
±0.15 s from as few checkpoints as possible.

**No estimator that I tried is both unbiased and much more precise than the plain comparison.** The report now gives that one,
`raw`, and beside it `replayed`, which needs a third of the checkpoints or fewer and can be too low.

## Options

| Estimator | Method |
|---|---|
| Raw, following steps (0.4.0) | The busy steps against the quiet ones after them |
| **Raw, both sides** | The same against the nearer half of the gap on each side. A linear drift cancels, and no step counts twice. |
| Independent ranks | The expected maximum, from each rank's own distribution of times |
| Mean rank | The mean over ranks in place of the maximum |
| **Replayed** | Each rank's mean delay is added to its times in the quiet steps, and the maxima are compared. The interval is a jackknife's. |

## Simulation

`experiments/cost_estimators.py` resamples blocks of 8 measured quiet steps, and adds delays that cost the job exactly 0.3 s.
`experiments/machine_speeds.csv` has the time for equal work in 136 quiet steps on 511 two-core VMs, in percent of the median.
All figures of this section are **simulated**, from 300 runs each.

```sh
python experiments/cost_estimators.py experiments/machine_speeds.csv 64 8 8 45
```

The bias in seconds, and the coverage of the 95% interval, for 64 ranks and 45 checkpoints of 8 busy and 8 quiet steps:

| The upload delays | Raw, both sides | Independent ranks | Mean rank | Replayed |
|---|---|---|---|---|
| All ranks alike | 0.00, 96% | 0.00, 95% | 0.00, 94% | 0.00, 96% |
| Only the slowest quarter | 0.00, 95% | 0.01, 94% | -0.20, 0% | 0.00, 95% |
| Only the other ranks | 0.00, 97% | 0.01, 96% | 0.69, 0% | 0.00, 96% |
| In proportion to the CPU time, as through a shared cache | 0.00, 96% | 0.00, 95% | -0.06, 0% | -0.03, 87% |
| A random tenth of the ranks in each step | 0.00, 95% | 0.01, 94% | -0.14, 0% | -0.14, 11% |
| Only ranks that are late anyway, as on a contended host | 0.00, 96% | 0.00, 95% | -0.21, 0% | -0.20, 0% |

The checkpoints that ±0.15 s needs, with as many quiet steps as busy ones and all ranks delayed alike:

| Noise | A step's standard deviation | Busy steps | Raw | Independent ranks | Replayed |
|---|---|---|---|---|---|
| 64 of the 511 VMs | 0.11 s | 15 | 85 | 79 | 30 |
| The same | 0.11 s | 8 | 35 | 29 | 12 |
| All 511 | 0.11 s | 8 | 45 | 41 | 19 |
| 24 quiet steps of a run with 41 ranks | 0.14 s | 8 | 152 | 127 | 23 |
| 27 of a run with 128 ranks on contended hosts | 0.38 s | 8 | 619 | 672 | 25 |

The time that an experiment needs grows with the square of the busy steps, so halving L makes it four times shorter. The simulated
cost is the same in each checkpoint. A real one varies, which adds to these counts, so the report computes `required_samples` from the run.

## Real runs

Nine runs of 41 ranks on 44 VMs, with [different codes](wide-codes.md), had two paced and two gated checkpoints each before their
fault. These figures are **measured**, in seconds, with 95% intervals over 18 checkpoints.

| Uploads | Raw | Replayed | Their difference | Mean rank | Exchange |
|---|---|---|---|---|---|
| Paced | 3.73 ± 0.37 | 3.06 ± 0.42 | 0.67 ± 0.37 | 2.03 ± 0.25 | 0.05 ± 0.07 |
| Gated | 2.29 ± 1.11 | 1.48 ± 1.01 | 0.80 ± 0.38 | 0.27 ± 0.08 | 0.40 ± 0.23 |

So on these VMs the delays do come in bursts, or hit ranks that are late anyway: `replayed` missed a fifth to a third of C, and the
mean rank with the exchange missed up to 70%. With two checkpoints and about 12 quiet steps in each run, `replayed` was no more
precise either. Two checkpoints of 128 ranks gave 12.2 s raw and 6.8 s replayed. Claim a target only from `raw`.

## What failed

- **Control variates.** I expected CPU time to explain the noise. In these logs the slowest rank's CPU time hardly varies, and the
  noise is time off the core on a few machines. Uploads add to exactly that time, and to the CPU time too, so neither is a valid control.
  `drift_corrected` stays only for comparisons with earlier figures.
- **Using every rank's sample.** A step has 512 times and one maximum, so I expected a large gain from the ranks' distributions.
  It is about 15% of the variance: only the few times in the tail say anything about the tail.
- **A baseline on both sides** gains no precision with stationary noise. It is kept because it removes the bias of a drift.
- **Random starts** were not built. They protect only against noise with the period of the checkpoints.

## The workers' own estimate

The workers' estimate chooses the intervals. In 0.4.0 it subtracted the *median* quiet step from the *sum* of the busy
ones, and step times are skewed. For a true 0.3 s and 8 busy steps its simulated median was 0.50, 0.56 and 0.72 s with the three sources of
noise, and up to 1.24 s with 15. The long intervals raised `sqrt(2C/M)` by 4 to 27%. It now uses the mean of the quiet steps, which gives 0.31 to 0.37 s
and a loss of 1 to 4%. The median over checkpoints still ignores a rare straggler.

## The leader's estimate replaces it

This section describes 0.5.0, whose `experiments/cost_estimators.py` simulated it. [The ranks' arrivals](arrival-costs.md) have since replaced its rules.

On [the preemptible fleet](preemptible-fleet.md) the workers reported 3 s where C was 16 s. A worker trusted the delay of whole steps only after five checkpoints
in its own process, and every interruption starts new processes. Until then it reported the delay of its own work, and the leader took the median rank's.
Meanwhile the leader chose the upload mode from a second estimate of its own.

Only the leader's remains, in `upload_samples.py`. It lasts through generations, is kept for each mode, and serves the mode, the interval, the paced rate and the status.
The permit carries it to the workers, which report it to a next leader.

| Rule | Reason |
|---|---|
| The mean of 15 samples of whole steps and one [predicted value](gated-duration.md), without a fifth at each end | From two samples on, one straggler decides nothing. A median [was too low](gated-duration.md#on-real-machines). |
| A single sample counts as at most four times the prediction | The same, before that |
| At least the same mean of the mean rank's own work | It is a lower bound with little noise. |
| The pause is the 90% quantile of the ranks' medians | With uneven states, the job waits for the large ranks. |

For a true 0.3 s on 64 ranks and a prediction of twice that, the **simulated** estimate has a median of 0.32 s with 8 busy steps (0.28 to 0.47 s from the 10th to the 90th
percentile), and 0.36 s with 15 (0.27 to 0.56 s). That raises `sqrt(2C/M)` by 1 and 2%. The part of the longest pause that the other ranks wait for counts twice.
