Status: fixed, except for a checkpoint without reference steps

# A resume loses a hook if its first step adds the same function a second time

**Found by** the tester of ordinary programs, a model. Release 0.5.0 loses it too.

**Cause.** Two programs look the same in that step. One adds its hook once in each process, as the manual has advised, and must not get it twice.
The other adds a second one. The [restored hook](trainer_checkpointing_toggle_cannot_resume.md) gives way, which suits the first, and a warning names it.

**Attempt.** Keeping both hooks suits the second program, and fails `test_hook_that_the_first_step_adds_again_is_applied_once`. Keeping both only in
a job without `process_local` would still double the hook of a job that reads `worker.generation`, at every resume.

**A temporary hook.** The tester of the adapters, a model, had each step add that function and remove it again. The restored hook gave way
meanwhile, without a warning, so only the replay check noticed. The end of that step now refuses the resume, as 0.5.0 did:
`test_resume_is_refused_if_a_temporary_hook_has_suppressed_a_restored_one`.

**Fix.** The step after a snapshot runs before the checkpoint commits, and in that execution the two programs differ: only the second ends it with both hooks.
The reference now names those hooks, and they do not give way in a resume.

**Cost.** One more field in a part's reference, usually an empty list. Stored references lack it, and resume as before.

**Why the rest has no fix.** Without a reference, as at a job's end, the second addition has never run. Both programs then have the same snapshot, and make the same call in the
resumed step. Deciding by `process_local` and `worker.generation` is not enough, because a `load_state_dict` can also tell a job that it has resumed. Refusing the resume
would refuse the first program, which the manual advises.

**Tests.** `test_resume_keeps_both_hooks_only_if_its_first_step_has_added_the_second` has both programs. `test_first_step_may_add_a_hook_for_the_second_time` has no reference, and is expected to fail.
