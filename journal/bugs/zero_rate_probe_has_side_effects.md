Status: fixed

# A changed program repeats the side effects of a schedule at rate 0

**Found by** the fixer of [constant_schedule_refused](constant_schedule_refused.md), a model, in one process.

**Cause.** To [continue a schedule that ended at 0](extended_schedule_keeps_zero_rate.md), a resume with changed arguments or code
calls its function up to twice. It protects the global generators and a callable's own attributes, but no other object.
The result also replaces the 0 if steps have changed an input that does not affect the initial epoch. The resume prints that rate.
Earlier releases made no such call.

**Attempt.** A search of the function's inputs avoided the calls, but refused correct jobs.

**Partial fix in 0.4.0.** The schedule tester, a model, reproduced both effects in a job. The resume no longer calls a function whose
closure, globals or instance directly name an object of `state`.

**Cost in 0.4.0.** An extension keeps such a function's rate of 0 until the next `scheduler.step()`, as earlier releases did.

**Fix.** A restore calls no schedule function. See [changed-programs.md](../changed-programs.md).

**Cost.** Extending a schedule that ended at 0 needs `--allow-change state`.

**Test.** `test_unrelated_change_at_rate_zero_keeps_the_generator_of_a_partial`.
