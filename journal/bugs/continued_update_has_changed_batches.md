Status: fixed

# A continued update got the batches that its first attempt had changed

- **Found by** the tester of the input's fixes, a model, by reading [the fix that stores them](trainer_continue_after_inside_update.md). No release has it.
- **Symptom.** A Trainer's `training_step` scaled `inputs["input"]`, by assignment or in place, and a callback stopped the job in `on_substep_end`. With `--continue-after`,
  the first microbatch was scaled twice, and the job exited 0 with other weights. After `inputs.pop("mask")`, the continuation failed with a `KeyError`.
- **Cause.** The adapter stored the batches at the stop, after the steps had received them. A change in `compute_loss` did not show, because the Trainer had copied the batch to the device `cpu:0`.
- **Fix.** The adapter clones an update of several microbatches before the Trainer gets it, and stores the clone. Keys that share a tensor still do, but overlapping views are separated.
- **Test.** `test_job_continues_after_a_stop_inside_an_update`, whose step now removes a key and scales its tensor. The three jobs above now give the weights of a job without a stop.
- **Cost.** With gradient accumulation, each update copies its batches once and holds them twice.
