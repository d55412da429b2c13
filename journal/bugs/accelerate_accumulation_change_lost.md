# A recovery loses a change of Accelerate's `gradient_accumulation_steps`

**Found by** the tester of the listed leads, a model.

**Symptom.** A step assigned it, and the result differed after a recovery, with exit code 0. With a prepared model and
optimizer, one run was exact.

**Cause.** The value is in `GradientState`, a singleton that is exempt from the check of variables.

**Attempt.** Without the exemption this job was refused, but so was a correct one that assigns `sync_gradients` in each
step. A rule for each field would depend on Accelerate's private layout.

**Fix.** The digest of an `Accelerator` covers all fields of its `gradient_state`, so both jobs are named. Deleting the exemption
altogether also named the prepared loader of the manual's recipe, which refers to the same singleton.

**Test.** `test_accumulation_steps_of_an_accelerator_are_named` in `tests/unit/state/test_named_state.py`.

**Cost.** A job that assigns `sync_gradients` must list `accelerator`. One that lists it must assign the setting in each step.
