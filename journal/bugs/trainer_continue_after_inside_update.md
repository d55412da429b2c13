Status: fixed for batches that are dicts of tensors

# A Trainer that stopped in `on_substep_end` could not be continued

**Found by** the tester of the adapters, a model. With `--continue-after`, the job failed after one step with an error that blamed `get_batch_samples`.

**Cause.** The final checkpoint counted the interrupted update as a step, so the cursor was one update ahead of `global_step`. It is the twin of [Lightning's bug](lightning_continue_after_inside_update.md).

**Fix.** That checkpoint holds the update's microbatches. The next step discards the partial gradients, and applies them all before its own, as the Trainer's own resume would.
The Trainer cannot enter an update in its middle, because it counts the items of all its microbatches first. So dropout masks and the logged loss may differ from those of a job that never stopped.

**Left.** A batch with other values is not stored, because an unsupported one would fail a job that finishes today. Its continuation is refused before any update, with the real cause.

**Tests.** `test_job_continues_after_a_stop_inside_an_update` in `test_transformers.py`. `test_stop_inside_an_update_keeps_batches_that_are_not_tensors` is expected to fail.
By hand, two ranks stopped twice in the same update and once at an epoch's end, and reached the weights of a job without a stop.

**Cost.** That checkpoint has one update's batches.
