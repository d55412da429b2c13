Status: open

# A resume loses a hook if its first step adds the same function a second time

**Found by** the tester of ordinary programs, a model. Release 0.5.0 loses it too.

**Cause.** Two programs look the same in that step. One adds its hook once in each process, as the manual has advised, and must not get it twice.
The other adds a second one. The [restored hook](trainer_checkpointing_toggle_cannot_resume.md) gives way, which suits the first, and a warning names it.

**Attempt.** Keeping both hooks suits the second program, and fails `test_hook_that_the_first_step_adds_again_is_applied_once`. Keeping both only in
a job without `process_local` would still double the hook of a job that reads `worker.generation`, at every resume.

**A temporary hook.** The tester of the adapters, a model, had each step add that function and remove it again. The restored hook gave way
meanwhile, without a warning, so only the replay check noticed. The end of that step now refuses the resume, as 0.5.0 did:
`test_resume_is_refused_if_a_temporary_hook_has_suppressed_a_restored_one`.

**Test.** `test_first_step_may_add_a_hook_for_the_second_time`, an expected failure.
