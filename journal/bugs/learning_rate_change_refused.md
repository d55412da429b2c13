# A new learning rate under a `LambdaLR` was refused with Accelerate and with ZeRO

**Found by** the PyTorch tester, a model.

**Cause.** The search for the rate's scheduler compared optimizers by identity, and so missed a wrapped one.

**Fix.** It looks through wrappers with an `optimizer` or `scheduler`, and from ZeRO's local optimizer to its owner.

**Withdrawn in 0.5.0.** A restore no longer recomputes a rate, so [the script fails](../listed-scripts.md).

**Test.** `test_new_rate_of_a_wrapped_optimizer_is_refused_and_the_advice_works` in `tests/unit/state/test_changed_settings.py`.

**Cost.** The job assigns a new base rate in its loop.
