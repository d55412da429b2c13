# An extended `CosineAnnealingLR` stayed at rate 0

**Found by** the client tester, a model.

**Symptom.** A finished job was extended from 10 to 20 steps. Its weights never changed again, and it exited with code 0.

**Cause.** The resume replaced `T_max`, but kept the saved rate of 0, from which the scheduler computes the next. `LinearLR`,
`PolynomialLR`, `ConstantLR` and `MultiStepLR` also build on the previous rate.

**Fix.** If a length or milestone has changed, and the saved settings reproduce the saved rate, the resume assigns the closed
form of the new schedule, also in a `SequentialLR`. [Some schedules](chained_schedule_keeps_saved_rate.md) remain.

**Test.** `tests/unit/state/test_schedule_lengths.py`.

**Cost.** A new length now moves the rate at once, also in an unfinished job.
