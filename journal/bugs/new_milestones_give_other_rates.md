Status: fixed by a refusal

# Some new `milestones` give other rates than a new job has

**Found by** the tester of the last changes, a model.

**Symptom.** A resume gives a `MultiStepLR` a fractional milestone below the current step. It decays the rate, although
`scheduler.step()` and 7c01453 ignore that milestone. A `SequentialLR` whose running `CosineAnnealingWarmRestarts` gets
another start keeps the saved rate for one step, and later rates differ too, as in 7c01453.

**Cause.** The closed form of `MultiStepLR` counts fractional milestones. `CosineAnnealingWarmRestarts` has no closed form.

**Attempt.** None.

**Fix.** A changed entry of a scheduler's `state_dict` is refused by its key, whatever the options. See [changed-programs.md](../changed-programs.md).

**Cost.** The loop must assign the new setting and rates.

**Test.** `test_new_length_is_refused_whatever_the_options`, and `test_documented_extension_gives_the_rates_of_the_longer_schedule` for the remedy.
