# Jobs that gating cannot help

A job whose ranks never wait, or whose collectives are themselves traffic, must lose no more time with
[gated uploads](gated-uploads.md) than with `ece3c42`. **No difference was measurable.** The intervals are as wide as
C itself, so the runs could not have shown a doubling of C.

## Method

Three `stepmark node` launchers ran on one 32-core AMD EPYC VM, each pinned to 2 cores, with 100 MB for each rank.
Other programs used the same cores, at a load of 23 to 113. Each job ran six times with each version, alternately.
A run has 7 measured checkpoints 30 steps apart, and one killed worker. The new version is 9f61fe9 in three runs and
f06f33d in three, with its default changed to the 7 arrays that `ece3c42` has at this size. All 24 outputs were correct.

```sh
cd experiments/many_machines
python run_on_loopback.py even 12 new=SOURCE old=SOURCE -- --state-mb 100 --hash-rounds 1100
python run_on_loopback.py large 20 new=SOURCE old=SOURCE -- --state-mb 100 --hash-rounds 400 --exchange-mb 100
python report_comparison.py even
```

## Results

Times are measured seconds, with 95% intervals. The lost time is projected for p = 1.

| Job | Version | C of each run | C | Mean rank's delay | L | R | Gated | Lost time |
|---|---|---|---|---|---|---|---|---|
| Even ranks | New | 0.44, 0.18, 0.04, 0.02, -0.04, 0.08 | 0.12 ± 0.17 | 0.09 ± 0.14 | 5.2 | 0.4 | 0 of 42 | 0.52% |
| | `ece3c42` | 0.34, 0.12, 0.02, 0.02, 0.08, 0.16 | 0.12 ± 0.12 | 0.10 ± 0.09 | 4.5 | 0.3 | | 0.52% |
| 100 MB `all_reduce` | New | 0.53, -0.22, 0.14, 0.54, -1.20, 0.71 | 0.08 ± 0.49 | 0.13 ± 0.17 | 9.2 | 0.5 | 12 of 42 | 0.49% |
| | Its paced uploads | | 0.40 ± 0.31 | 0.12 ± 0.10 | 6.4 | | | 0.92% |
| | `ece3c42` | 0.52, 0.69, 0.34, 0.30, 0.75, 0.02 | 0.44 ± 0.20 | 0.13 ± 0.07 | 5.7 | 0.6 | | 0.96% |

The 0.49% is no gain: the gated samples are noise, from -6.7 to 2.9 s.

I expected no gating with large collectives, but the leader gated once or twice in five runs, and six times in the
run with the slowest steps. A rank that other programs deprive of its core makes the others wait, which is the probable
cause. These commits took 16 s in place of 6 s, which adds 0.09% while it lasts. An idle host was not available.
