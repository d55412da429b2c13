# A new learning rate under a `LambdaLR` was refused with Accelerate and with ZeRO

**Found by** the PyTorch tester, a model.

**Cause.** The search for the rate's scheduler compared optimizers by identity, and so missed a wrapped one.

**Fix.** It looks through wrappers with an `optimizer` or `scheduler`, and from ZeRO's local optimizer to its owner.

**Test.** `test_new_rate_under_a_lambda_schedule_reaches_a_wrapped_optimizer` in `tests/unit/state/test_changed_settings.py`.
The script holds.

**Cost.** None.
