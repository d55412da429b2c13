# An extension rescaled the rate of a finished warm-up

**Found by** the tester of the state fixes, a model. No release has it.

**Symptom.** A job stepped a `LambdaLR` only in the first tenth of its steps. Extended from 20 to 80 steps, it trained at 0.025
instead of 0.1, with exit code 0.

**Cause.** The first fix of [extended_schedule_keeps_zero_rate](extended_schedule_keeps_zero_rate.md) evaluated the new function at
`last_epoch`, although the loop had stopped stepping the scheduler.

**Fix.** A resume replaces only a saved rate of 0. A [new `total_iters`](extended_cosine_schedule_stays_zero.md) of a `LinearLR` or
`ConstantLR` had the same fault. It no longer lowers the rate of a scheduler within one step of its saved end.

**Test.** `test_extension_keeps_the_rate_of_a_finished_warmup`.

**Cost.** Any other rate [stays until the next scheduler step](chained_schedule_keeps_saved_rate.md), as in earlier releases.
