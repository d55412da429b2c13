# What the fixes of resumes and hangs cost

Measured with `stepmark bench --fault kill --cores-per-worker 2` (8 workers of 400 MB) on an otherwise idle machine of 32 cores, in three alternating runs.
Every output was right.

| | bc3e87d5 | 31180b0d |
|---|---|---|
| Wall time, with the calibration | 196.8, 195.7, 195.8 s | 187.1, 188.3, 187.8 s |
| C, corrected for drift | 0.16, 0.13, 0.07 s | 0.20, 0.10, 0.14 s |
| L, mean | 6.6, 7.4, 8.7 s | 9.1, 10.9, 8.3 s |
| R | 0.74, 0.84, 0.79 s | 0.74, 0.74, 0.73 s |

L may have risen, but the ranges overlap, and each run has only 6 to 8 samples. The newer runs had fewer commits, so their wall time shows no gain.
