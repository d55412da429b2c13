# A resize refused loops that never read their old gradients

**Found by** a tester, a model. With the models in `reshard`, two ordinary loops failed in the first step after a resize, which 0.5.0 ran correctly:
a GAN that updates the generator first, and a model of which only the head is in the optimizer.

**Cause.** The [placeholder of a missing gradient](resize_drops_gradients.md) refused `backward`'s addition. The generator's loss adds to the
discriminator's stale gradients before `zero_grad` clears them, and nothing clears or reads those of the body.

**Fix.** An addition leaves the gradient missing, so only a read is refused at once. A step that ends with such a sum is still refused, because
going back is easiest then, unless the state has optimizers and none has that parameter.

**Test.** `test_gradients.py`: two cases of `test_step_that_begins_by_clearing_the_gradients_is_accepted`, and
`test_step_may_accumulate_a_gradient_that_no_optimizer_reads`. On real processes, both loops now end with the bits of 0.5.0.

**A reference from before `zero_`.** `grad.zero_().add_(...)` was refused too. The placeholder now passes each operation on to the zeros that replaced it.
`test_reference_to_a_gradient_stays_valid_after_it_is_zeroed` shows it.

**Still refused.** Release 0.5.0 ran these loops. After a resize between two steps that accumulate, it gave them an update without the earlier steps.

| Loop | Why the guard cannot follow it | Upgrade step |
|---|---|---|
| A GAN under DDP whose `backward` reaches gradients that it clears later | DDP copies each gradient into a bucket in C++, and sends it to the other ranks. | Clear them at the end of the step, or assign `.grad` in the function. |
| A step begins with `flat.zero_()`, on a buffer behind the gradients | That call does not reach the placeholder. | Clear the buffer at the end of the step, or call `zero_grad(set_to_none=False)`. |

Gradients filled with NaN would follow both. That was rejected by reasoning: a comparison or a gradient scaler turns a NaN into a silent skip.
