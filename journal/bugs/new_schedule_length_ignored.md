Status: fixed by a refusal

# Some schedules continue from the saved rate after a change of their length

**Found by** the schedule tester, a model.

**Symptom.** An extended `CosineAnnealingLR` stays at rate 0 if a step has added a parameter group. So does a `SequentialLR` that
returns to a `ConstantLR` with `total_iters=0`. A `StepLR` keeps its earlier decays, and `CosineAnnealingWarmRestarts` its position.

**Cause.** An added group has no base rate. The resume evaluates no closed form of length 0, and ignores `step_size` and `T_0`.

**Attempt.** None.

**Fix.** A changed entry of a scheduler's `state_dict` is refused by its key, whatever the options. See [changed-programs.md](../changed-programs.md).

**Cost.** The loop must assign the new setting and rates.

**Test.** `test_new_length_is_refused_whatever_the_options`, and `test_documented_extension_gives_the_rates_of_the_longer_schedule` for the remedy.
