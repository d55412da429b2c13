# A resize refused loops that never read their old gradients

**Found by** a tester, a model. With the models in `reshard`, two ordinary loops failed in the first step after a resize, which 0.5.0 ran correctly:
a GAN that updates the generator first, and a model of which only the head is in the optimizer.

**Cause.** The [placeholder of a missing gradient](resize_drops_gradients.md) refused `backward`'s addition. The generator's loss adds to the
discriminator's stale gradients before `zero_grad` clears them, and nothing clears or reads those of the body.

**Fix.** An addition leaves the gradient missing, so only a read is refused at once. A step that ends with such a sum is still refused, because
going back is easiest then, unless the state has optimizers and none has that parameter.

**Test.** `test_gradients.py`: two cases of `test_step_that_begins_by_clearing_the_gradients_is_accepted`, and
`test_step_may_accumulate_a_gradient_that_no_optimizer_reads`. On real processes, both loops now end with the bits of 0.5.0.

**Remaining.** DDP reads each gradient when it reduces, so these loops under DDP must assign `.grad` in the function.
