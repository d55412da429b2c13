# An extension refused a `LambdaLR` that reads a constant

**Found by** the tester of the state fixes, a model. No release has it.

**Symptom.** A function read `accelerator.num_processes`, with `accelerator` in `process_local`. The extension was refused.

**Cause.** The first fix of [extended_schedule_keeps_zero_rate](extended_schedule_keeps_zero_rate.md) searched a function's inputs by
name, and assumed that steps change each listed one.

**Fix.** The search, its stored digest and the refusal are removed.

**Test.** `test_extended_schedule_can_read_a_process_local_constant`.

**Cost.** A changed function that reads changing values [keeps the saved rate](chained_schedule_keeps_saved_rate.md), as in earlier
releases.
