Status: open

# Accelerate does not see the last batch of an epoch

- **Found by** the auditor of the manual, a model. The manual admitted it, and the known issues omitted it.
- **Symptom.** With three batches and an accumulation of two, the third batch makes no update. Plain Accelerate makes one. By the manual, `gather_for_metrics` also keeps
  the padding of that batch in a Trainer's training step. Both jobs resume exactly, but differ from the framework alone.
- **Cause.** `TorchLoader` reads the loader inside Accelerate's wrapper, so nothing sets `end_of_dataloader`.
- **Why it stays,** by reading. That flag also forces `sync_gradients`, so setting it changes the bits of stored jobs, and needs a new input rule. No fix was tried.
- **Test.** `test_accumulation_ends_with_the_epoch`, an expected failure.
