Status: fixed, except for [batches that no checkpoint can hold](lightning_continuation_lacks_batches.md)

# `--continue-after` fails if Lightning stopped between two microbatches

**Found by** the tester of the framework adapters, a model.

**Trigger.** `accumulate_grad_batches=4` and `val_check_interval=5`, or any interval that is not a multiple, such as 0.25 of an epoch. `EarlyStopping`
ends the job inside an update.

**Symptom.** `UsageError: Lightning asks for batch 10 of epoch 0, but the next one is batch 0 of epoch 1. A job cannot skip the rest of an epoch, as
by returning -1 from on_train_batch_start`. The job does no such thing, and no option continues it. It had also finished at step 3 with a
`global_step` of 2.

**Cause.** `integrations/lightning/steps.py`: `close` commits the step although `CurrentWindow.batches` still has unapplied microbatches. The cursor
is then ahead of Lightning's counters, which `prepare_batch` refuses.

**Elsewhere.** `trainer.should_stop` from any hook inside an update. By reading, the Trainer's `should_training_stop` in `on_substep_end`.

**Fix.** The final checkpoint holds the unapplied microbatches with their positions, as an attribute of `trainer`. The first step of the continued job
applies them before its own, so the result equals that of a job that never stopped.

**Test.** `test_job_continues_after_a_stop_inside_an_update_with_other_callbacks`. The script holds.

**Cost.** That checkpoint has up to `accumulate_grad_batches - 1` batches, and that step has two updates. Hugging Face's Trainer with a stop in
`on_substep_end` has [its own file](trainer_continue_after_inside_update.md).
