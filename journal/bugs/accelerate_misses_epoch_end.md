Status: fixed for a Trainer in new jobs; open for your own loop

# Accelerate does not see the last batch of an epoch

- **Found by** the auditor of the manual, a model. The manual admitted it, and the known issues omitted it.
- **Symptom.** With three batches and an accumulation of two, the third batch makes no update. Plain Accelerate makes one. By the manual, `gather_for_metrics` also keeps
  the padding of that batch in a Trainer's training step. Both jobs resume exactly, but differ from the framework alone.
- **Cause.** `TorchLoader` reads the loader inside Accelerate's wrapper, so nothing sets `end_of_dataloader`.
- **Fix for the Trainer.** From version 6 of the input rules, the adapter sets that flag in an epoch's last update. The Trainer sets `sync_gradients` itself, so only `gather_for_metrics` changes.
  `test_augmentation_in_loader_processes_is_exact_after_a_kill` counts the gathered records. It costs one shallow copy of the loader in each epoch.
- **Failed attempt for a loop** (`test_set_accelerates_flag_at_an_epochs_last_batch` in [`input_attempts.py`](../experiments/input_attempts.py)). The flag gives the third batch its update. But the manual's
  `accelerator.step = batch.step` then undoes Accelerate's reset of that count, and the next epoch updates after its first and third batches. That is neither today's result nor Accelerate's,
  for every program that follows the manual. A correct line needs the batch's index in its epoch, which `Batch` lacks.
- **Test.** `test_accumulation_ends_with_the_epoch`, an expected failure.
