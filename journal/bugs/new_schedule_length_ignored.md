Status: open

# Some schedules continue from the saved rate after a change of their length

**Found by** the schedule tester, a model.

**Symptom.** An extended `CosineAnnealingLR` stays at rate 0 if a step has added a parameter group. So does a `SequentialLR` that
returns to a `ConstantLR` with `total_iters=0`. A `StepLR` keeps its earlier decays, and `CosineAnnealingWarmRestarts` its position.

**Cause.** An added group has no base rate. The resume evaluates no closed form of length 0, and ignores `step_size` and `T_0`.

**Attempt.** None.

**Test.** `test_new_length_applies_to_other_schedules`, which is expected to fail.
