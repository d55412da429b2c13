Status: open

# `--continue-after` omits the job's last update if a stop interrupted it

**Found by** the library tester, a model.

**Symptom.** A Trainer of 6 updates stopped in `on_substep_end` of its sixth. With `--continue-after 6` and without the stop, it exited 0 with a `global_step` of 5 and unchanged weights.
Lightning did the same at 8 of 9 updates. A stop inside an earlier update continues exactly.

**Cause.** The interrupted update counts as a step, and [the next step](trainer_continue_after_inside_update.md) applies its stored batches. After the last update there is none.
A job that is extended has one, and applies them.

**Considered, not tried.** Applying them after the loop would change the state without a checkpoint. A further step without a batch needs a change of the step count, which a resume compares.

**Test.** `test_continued_job_applies_every_update[dict-2]` is expected to fail.
