Status: open

# Some new `milestones` give other rates than a new job has

**Found by** the tester of the last changes, a model.

**Symptom.** A resume gives a `MultiStepLR` a fractional milestone below the current step. It decays the rate, although
`scheduler.step()` and 7c01453 ignore that milestone. A `SequentialLR` whose running `CosineAnnealingWarmRestarts` gets
another start keeps the saved rate for one step, and later rates differ too, as in 7c01453.

**Cause.** The closed form of `MultiStepLR` counts fractional milestones. `CosineAnnealingWarmRestarts` has no closed form.

**Attempt.** None.

**Test.** `test_new_milestones_give_the_rates_of_a_new_job`, which is expected to fail.
