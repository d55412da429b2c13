# 0.6.0 beside 0.5.0

Measured with `stepmark bench --fault kill --cores-per-worker 2` (8 workers of 400 MB) on an otherwise idle machine of 32 cores, in three alternating runs.
Every output was right.

| | 0.5.0 (2a6fd8bf) | 7959d5e2 |
|---|---|---|
| Wall time, with the calibration | 190, 204, 192 s | 208, 188, 203 s |
| Steps that the random kill repeated | 8, 14, 8 | 14, 8, 14 |
| A step beyond its median rank's work | 0.14, 0.12, 0.13 s | 0.11, 0.07, 0.10 s |
| The median pause | 25, 26, 26 ms | 34, 27, 28 ms |
| C, corrected for drift | 0.08, 0.10, 0.09 s | 0.15, 0.18, 0.14 s |
| C, raw | -0.05, 0.19, 0.00 s | 0.36, 0.24, 0.22 s |
| L, mean | 11.5, 13.4, 11.0 s | 9.5, 8.3, 7.1 s |
| R | 0.99, 0.96, 1.03 s | 0.69, 0.70, 0.82 s |
| Lost time for p = 1, **projected** from the means | 0.53% | 0.62% |

**C is higher in each run,** by about 0.06 s. Each run has only 4 to 6 samples and an interval of ± 0.12 to 0.19 s, so its size is uncertain, and I did not find its cause.
The uploads are shorter, so more of their work may fall beside the steps. The pause is 1 to 9 ms longer. L and R are lower in each run.
The wall time follows the repeated steps.
