# An extended `LambdaLR` keeps its last rate until its next step

Status: open

**Found by** the tester of the listed leads, a model.

**Symptom.** A per-epoch schedule that decays to 0 was extended from 2 to 4 epochs. The third epoch trained at rate 0,
with exit code 0.

**Cause.** A resume recomputes the rate only if the initial rate has changed. PyTorch's `load_state_dict` keeps the
saved rate too.

**Attempt.** Recomputing it regardless fixed this job, but changed the bits of one whose unchanged function reads
`state`: `test_unrelated_change_keeps_the_rate_of_a_schedule_that_reads_the_state` failed. A checkpoint does not record
what the function read at its last call.

**Test.** `test_extended_lambda_schedule_applies_at_once` in `tests/unit/state/test_changed_settings.py` is expected to
fail, and passes with the workaround.
