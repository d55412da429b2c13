# The first estimates of a gated upload's cost omitted starved senders

**Found by** a developer, a model, at [475 ranks](../time-profile-after-tails.md).

**Symptom.** The leader estimated 0.5 to 0.7 s for uploads that cost 3 to 11 s, and so checkpointed too often.

**Cause.** The last rank's lead counted only from the fourth sample, and only once it exceeded its noise. That suits the choice of the mode, where a low estimate corrects itself, but the interval used the same figure.

**Fix.** The interval also takes the mean of the whole delays, and uses the larger figure. The predicted cost of a paced upload bounds each of the first two samples. The choice of the mode is unchanged.

`experiments/mode_replay.py` **simulated** the trace `second` with a paced cost of 7.6 s, and a gated one of 4 s on the slowest rank:

| | 64 ranks | 480 ranks |
|---|---|---|
| Estimate over cost, median of the second to fifth gated upload | 0.20 → 0.71 | 0.05 → 0.41 |
| Excess lost time in the first 16 checkpoints, 16 nights | 23 → 17% | 44 → 27% |
| The same in 240 checkpoints, 3 nights | 2.1 → 1.8% | 9.6 → 8.9% |

The first estimates are still low at 480 ranks, where one sample varies by as much as that cost. The first two gated uploads precede any sample.

**Cost.** If gating costs only 0.5 s, the excess of a night at 480 ranks rises from 11.6 to 12.6%.

**Test.** `test_first_estimates_count_the_delay_of_one_starved_sender` in `tests/unit/coordinator/test_upload_mode.py`.
