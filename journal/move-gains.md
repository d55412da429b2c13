# Moves that repay their cost

[step-tail.md](step-tail.md) replaced the estimate of the gain and the threshold of a retry that are described here.

## Problem

With 512 ranks on 534 machines, two batches of moves cost at least 10 s each. Steps took 2.41 s before them, and 2.40
and 2.42 s after. The planner compared the highest medians before and after a batch. But a machine varies by 8% from
step to step, so the step time is a mean of maxima, and removing the highest medians lowers it much less.

## Replay

All figures below are **simulated** with `experiments/move_replay.py`, which runs the leader's `Moves` on that run's
136 quiet steps on 511 machines. It plans on one half of the steps, repeated, and scores on the other. A batch costs 11 s.
The trace covers under 6 minutes, so a 30-hour row assumes either constant mean speeds or an invented drift.

Gain minus cost in seconds: the mean of 6 random choices of spares, with the worst in parentheses.

| Job | Machines | 2% spares, old | New | 5% spares, old | New |
|---|---|---|---|---|---|
| 17 min | As measured | 11 (1) | 15 (9) | 19 (10) | 21 (10) |
| | Equal means | 0 | 0 | -8 (-11) | 0 |
| | One at 1.5x | 78 (63) | 78 (63) | 83 (66) | 84 (66) |
| | One at 2x | 403 (382) | 403 (382) | 408 (386) | 409 (386) |
| 30 h | As measured | 956 (517) | 2,252 (726) | 3,653 (2,816) | 3,759 (2,781) |
| | New speeds every 3 h | 1,244 (697) | 1,575 (656) | 1,225 (737) | 2,407 (1,624) |
| | Equal means | -29 (-85) | 0 | 47 (-82) | 0 |
| | One at 1.5x | 9,778 (8,090) | 9,004 (6,515) | 10,074 (7,878) | 10,540 (8,437) |
| | One at 2x | 44,652 (41,852) | 44,301 (41,188) | 45,211 (42,157) | 45,670 (42,069) |

With one slow machine, both planners make their first batch after step 10, the first measurement. The new planner is
worse in the two 30-hour cases with a slow machine and 2% spares, because it retries slow spares (see below).

The replay does not reproduce a gain of zero. With 5% spares, the first batch shortens a step by 3.3%, or 0.08 s.
The old planner expected 8.1%, and the new one expects 4.6%. In the trace a step's time has a deviation of 0.11 s, so
a comparison of 10 steps would hardly show that gain. The real spares may also have been slower than a random sample, as
in [an earlier run](roles-by-speed.md). **No gain of a move among ordinary machines has been measured.**

## Design

- The gain is the difference of two expected maxima, integrated numerically. A plan takes 4 ms at 512 ranks, up from 0.4 ms.
- A median is shrunk towards that of all ranks, by at most 3 standard errors so that a single slow machine stays
  visible. Without the autocorrelation and the remaining uncertainty, gains of 1.9% and 3.1% on generated traces were estimated as 2.9% and 4.0%.
- An untried spare is drawn from the distribution of the measured machines.
- The gain fades like a measurement, so 30 remaining hours count as 2. It must be at least 1%, and repay twice the
  cost: the last held commit, an election, one download and the last restore. Until one is measured, the commit is estimated from the part size.

### Retrying slow machines

My first version was worse than the old planner over 30 hours. A spare's measured slowness fades, so ranks kept returning
to slow machines. One higher threshold for all tried machines was as bad (630 and 1,729 s), because it also blocked
the batch that corrects a wrong retry. Now the planner first uses the slowness as measured, and requires more of a gain that
needs the fading:

| Threshold of a retry | Constant speeds, 2% spares | 5% | New speeds every 3 h, 2% | 5% |
|---|---|---|---|---|
| 1%, the first version | 608 | 2,133 | | |
| 2% | 2,148 | 3,073 | 1,430 | 1,926 |
| **3%** | 2,252 | 3,759 | 1,575 | 2,407 |
| 5% | 2,905 | 3,836 | 229 | 1,974 |

The threshold was chosen on the same trace that the first table scores. With drift and 5% spares it makes 42 batches in
30 hours, and the old planner 14.

### Moves at a restart that happens anyway (not built)

- At a failure: waiting 3 hours for one forgoes about 200 s at a gain of 2%, to save 11 s. Only gains under the 1%
  threshold would be left, which are no larger than the estimate's error, and each moved rank adds a download to the recovery.
- At the trial restore: it saves at most 11 s once, less the gain of the two minutes until then. But the trial's digests
  stay with each agent, so they would have to follow the moved ranks.

## One estimate of speeds

The choice of [receivers](slow-machines.md) had its own estimate, sent with each snapshot, and started empty in each
generation. It now reads `measure_ranks`, like the planner, after each checkpoint or local snapshot, and lasts across
generations. A new leader starts without it, but measures a paced upload before it gates one. An upload that
the ranks wait for ignores it, because the other machines would each receive a third more. Neither effect is measured.
