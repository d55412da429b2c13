# A recovery loses a change of Accelerate's `gradient_accumulation_steps`

Status: open

**Found by** the tester of the listed leads, a model.

**Symptom.** A step assigned it, and the result differed after a recovery, with exit code 0. With a prepared model and
optimizer, one run was exact.

**Cause.** The value is in `GradientState`, a singleton that is exempt from the check of variables.

**Attempt.** Without the exemption this job was refused, but so was a correct one that assigns `sync_gradients` in each
step. A rule for each field would depend on Accelerate's private layout.

**Test.** `test_accumulation_steps_of_an_accelerator_are_not_lost` in `tests/unit/state/test_known_issues.py` is
expected to fail.
