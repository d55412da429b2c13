Status: open

# A resume loses a hook if its first step adds the same function a second time

**Found by** the tester of ordinary programs, a model. Release 0.5.0 loses it too.

**Cause.** Two programs look the same in that step. One adds its hook once in each process, as the manual has advised, and must not get it twice.
The other adds a second one. The [restored hook](trainer_checkpointing_toggle_cannot_resume.md) gives way, which suits the first, and a warning names it.

**Attempt.** Keeping both hooks suits the second program, and fails `test_hook_that_the_first_step_adds_again_is_applied_once`. Keeping both only in
a job without `process_local` would still double the hook of a job that reads `worker.generation`, at every resume.

**Test.** `test_first_step_may_add_a_hook_for_the_second_time`, an expected failure.
