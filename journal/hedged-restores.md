# Hedged restores and adaptive intervals

## Downloads on suspicion

A spare already downloaded the part of a suspected rank, which [saved 1.6 s](recovery.md#preloading-a-spare-on-suspicion) at 400 MB.
But in the simulator, a stall of the leader or its network started a download too, if a spare's report was the first to arrive afterwards.
The leader now assumes a stall of its own if most agents are late, or its scan is. It then suspects no further agent for 1.5 heartbeats.
A false suspicion costs one spare's download while it lasts, and no rollback.

On a notice the committed part is useless, because the rank resumes from the held snapshot. The spare
[reads that part](notices.md#the-ranks-come-first) once it is stored.

## Intervals

The estimate ignored the first two failures. Simulated with `experiments/interval_estimators.py`: the lost time without recoveries and
notices, for jobs of 2, 8 and 48 hours, with the target costs of each fleet. "Prior n" counts the configured rate as n failures.

| Estimator | One failure in 3 hours, % | One in 40 minutes, % |
|---|---|---|
| The true rate | 0.884 | 4.89 |
| The configured rate | 0.884 | 6.12, 6.06, 5.94 |
| The least mean gap of 3 or more failures (before) | 0.888, 0.901, 0.907 | 5.87, 5.30, 4.99 |
| Prior 1 alone | 0.891, 0.892, 0.889 | 5.58, 5.24, 4.98 |
| **Prior 1, or the least mean gap** | 0.893, 0.904, 0.907 | 5.56, 5.20, 4.98 |
| Prior 1/4, or the least mean gap | 0.906, 0.909, 0.908 | 5.43, 5.16, 4.97 |

The least mean gap stays, because a job must commit between the failures of a burst. Prior 1/4 gains more in short jobs, but costs
a reliable fleet more. The choice of gated uploads still uses only the least mean gap.
