# An extended `LambdaLR` kept its last rate until its next step

**Found by** the tester of the listed leads, a model.

**Symptom.** A per-epoch schedule that decays to 0 was extended from 2 to 4 epochs. The third epoch trained at rate 0,
with exit code 0.

**Cause.** A resume recomputed the rate only if the initial rate had changed. Recomputing it regardless changes the bits of
a job whose unchanged function reads `state`.

**Fix.** If all saved rates are 0, a changed program calls the function again. It applies the result if the function still
returns the initial rate for the initial epoch, and draws from no global generator.
[Some schedules](chained_schedule_keeps_saved_rate.md) remain. A first fix, which searched the function's inputs by name, caused
[two](extension_rescales_finished_warmup.md) [regressions](constant_schedule_refused.md) and was removed.

**Test.** `tests/unit/state/test_changed_schedules.py`.

**Cost.** [Up to two more calls](zero_rate_probe_has_side_effects.md) of the function in such a resume.
