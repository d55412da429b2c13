# A resume enters the first of two loops that share the batches

**Found by** a reader of the manual, a model. The manual admitted it.

**Symptom.** A job that had left its warm-up loop ran that loop's body again after a resume. Only the replay check could notice.

**Cause.** A resume runs the function from its start, and continues at its first request for a batch.

**Fix.** A snapshot stores which `for` statement of which function is asking. A resume of the same program that asks from another is refused as `<current loop>`, before its first step.
A request through `next` is not compared, because a correct job may read its first batch before its loop. Jumping to the saved loop would skip the code between the two.

**Cost.** A job whose two loops do the same must list that name. The refusal comes at a resume, such as the trial restore: bytecode does not show whether the first loop is guarded.

**Test.** `test_resume_into_an_earlier_loop_over_the_same_batches_is_refused` in `tests/unit/state/test_step_locals.py`.
