# An extended `LambdaLR` kept its last rate until its next step

**Found by** the tester of the listed leads, a model.

**Symptom.** A per-epoch schedule that decays to 0 was extended from 2 to 4 epochs. The third epoch trained at rate 0,
with exit code 0.

**Cause.** A resume recomputed the rate only if the initial rate had changed. Recomputing it regardless changes the bits of
a job whose unchanged function reads `state`.

**Fix.** `ScheduleInputs` finds what a function can read, without calling it, and a snapshot stores the initial digest of that.
A changed program recomputes the rate if the function reads only constants, or if the digest has changed and the inputs still
have their initial values. Any other changed digest is refused. [Some schedules](chained_schedule_keeps_saved_rate.md) remain.

**Test.** `tests/unit/state/test_changed_schedules.py`.

**Cost.** One digest for each `LambdaLR` in a snapshot, in an optional last field.
