Status: fixed

# `model.half()` after the loop failed a resized job

**Found by** the state tester, a model.

**Symptom.** A job trained only a model's head, so no step cleared the other gradients. After a resize with a function for the model, `model.half()` after the loop
raised `MismatchError`, and `model.share_memory()` crashed the worker. Release 0.5.0 ran both.

**Cause.** The placeholders of [missing gradients](resize_mishandles_dropped_gradients.md) stay after the loop, and a module's conversion also converts its gradients.

**Fix.** After the loop, the conversion of a placeholder returns another, whose use is refused. `share_memory_` leaves a placeholder as it is.

**Test.** `test_read_of_a_missing_gradient_after_the_loop_is_refused`. **Cost.** None.
