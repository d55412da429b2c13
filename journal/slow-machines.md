# Keeping fragments off slow machines

## Problem

On 2-core VMs an upload delays every rank by about 1.1 s, two thirds of it from receiving
([upload-pacing.md](upload-pacing.md), [coding.md](coding.md)). But most ranks have time to spare. In the run with
512 workers, a rank's work per step was 1.01 to 2.06 s, with a median of 1.61 s, and it varied by only 0.07 s within
a rank. In all 25 steps with an upload, the last rank to arrive was one of the slowest quarter.

## Options

I replayed recorded step times, with the delay of the slowest machines cut to a third and that of the others raised
to match. These figures are **simulated**: seconds added to a step that overlaps an upload.

| Run | Even | Without the slowest 25% | 40% | 50% |
|---|---|---|---|---|
| 512 workers, paced | 0.31 | 0.17 | 0.21 | 0.31 |
| 512 workers, paced, ranks beside the leader | 0.50 | 0.28 | 0.20 | 0.26 |
| 64 workers, paced | 0.30 | 0.27 | 0.32 | 0.36 |
| 16 workers, paced, one machine hit hardest | 0.46 | 0.20 | 0.24 | 0.30 |
| 16 workers, unpaced, two runs | 1.88, 2.57 | 2.29, 3.19 | 2.75, 3.74 | 3.21, 4.34 |

A quarter is never far from the best. Unpaced, the delay is far above the slack and any concentration loses, so the
rule compares the two: it avoids machines only if the slowest is slower than every receiver by a third of C/L.

Not built: weights for each machine, which need a model of the delay that the noise does not support; and sending
only while a rank waits in the exchange, because the slowest rank never waits, and the others would then send to it
in a burst.

## Measured

One run on 17 VMs (16 workers, 35 MB/s) alternated the placements from one checkpoint to the next, with
`experiments/placement_variants` and `experiments/slow_machines.py`. Work per step was 1.42 to 1.68 s.

| | Even | Slow machines avoided |
|---|---|---|
| C of each checkpoint, s | 1.77, 1.47, 1.61, 1.29, 1.43, 0.95, 2.40, 1.78, 1.42, 0.60 | 1.57, 0.88, 1.51, 0.35, 0.87, 1.30, 1.95, 1.65, 1.16 |
| Mean and 95% interval | 1.47 ± 0.35 | 1.25 ± 0.38 |
| Delay of the three slowest ranks | 1.72, 1.16, 1.04 | 0.76, 0.48, 0.40 |
| Delay of the ten fastest, mean | 1.12 | 1.36 |

The delay moves as the model says. I had hoped for half of C, and got 15%, which is within the noise: these machines
had only 0.1 s of slack in a step, against 0.45 s at 512. It stays on because it did no harm in its less favourable
case. **Its gain at 512 workers is not measured**: one such run costs over 150 core-hours, and about 6 of the 900
were left.

## Cost

The other machines store a third more. A leader's first checkpoint and every held one are spread evenly:
see [one estimate of speeds](move-gains.md#one-estimate-of-speeds).
