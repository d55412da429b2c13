# `ignore_data_skip=True` prevented a Trainer's resume

**Found by** the field tester, a model. The replay check failed at `trainer_state/epoch`.

**Cause.** The adapter enters an epoch through the Trainer's code for its own resume, which the option turns off.

**Fix.** The adapter clears the option, which has no other effect. `restore_callback_states_from_checkpoint` is read only by code that never runs.

**Cost.** None.

**Test.** `test_job_equals_its_framework_alone` with `create_with_best_model`.
