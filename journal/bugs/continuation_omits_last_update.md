Status: fixed

# `--continue-after` omits the job's last update if a stop interrupted it

**Found by** the library tester, a model.

**Symptom.** A Trainer of 6 updates stopped in `on_substep_end` of its sixth. With `--continue-after 6` and without the stop, it exited 0 with a `global_step` of 5 and unchanged weights.
Lightning did the same at 8 of 9 updates. A stop inside an earlier update continues exactly.

**Cause.** The interrupted update counts as a step, and [the next step](trainer_continue_after_inside_update.md) applies its stored batches. After the last update there is none.
A job that is extended has one, and applies them.

**Fix.** If `--continue-after` names the restored step, an update is incomplete and the input has ended, `WindowLoader` adds a step that reads nothing.
That step applies the stored batches and commits like any other. The cursor counts such steps, so the job can still be extended. A resume without the option finishes as before.
If the checkpoint lacks the batches, the step fails with the same error as after an earlier update. Lightning checkpoints of 0.5.0 do not show an incomplete update, so those still finish without it.

**Rejected.** Applying the batches after the loop would change the state without a checkpoint. An error could only advise more epochs, which gives another result.

**Tests.** `test_continued_job_applies_every_update[dict-2]` and `test_continued_job_applies_its_last_update_and_can_be_extended`.
In further runs, both adapters reached the weights of the framework alone: with a kill in the added step, with `max_steps`, after a second stop in that step, and after a later extension with a kill.
A Trainer on two ranks that stopped three times reached those of a job without a stop.

**Cost.** Each added step makes the job's step count exceed `global_step` by one. From then on, the stored cursor is a dict with that count. Other jobs store what they did before.
