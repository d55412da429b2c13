Status: fixed by a refusal.

# Some changed schedules keep the saved rate until their next step

**Found by** the fixer of [extended_schedule_keeps_zero_rate](extended_schedule_keeps_zero_rate.md), a model.

**Cause.** If a chained scheduler, a subclass or the loop contributes to the rate, it does not follow from the function.
A checkpoint records neither what the function read at its last call, nor whether the loop will step the scheduler again.
So a resume replaces only a rate of 0. A new length of a `CosineAnnealingLR` or the like keeps the saved rate too, if other code
contributes to it or a warm-up is at its end. All later rates then derive from the saved one.

**Attempts.** Recomputing the rate of every function that reads `state` changed the bits of a job with an unchanged function.
A stored digest of the function's inputs [rescaled a finished warm-up](extension_rescales_finished_warmup.md) and
[refused a correct job](constant_schedule_refused.md).

**Fix.** A changed scheduler setting is refused by its key. A changed program whose scheduled rates are all 0 needs `--allow-change state`. See [changed-programs.md](../changed-programs.md).

So does one whose `LambdaLR` function differs from the checkpoint's digest of its code and numbers. A function that reaches anything else, such as
a namespace, counts as changed. The functions of `transformers` are partials of numbers, so an unrelated change needs no option.

**Cost.** A lambda that reads `args` needs the option at every change of the program, and so does any `LambdaLR` in a checkpoint of 0.5.0.

**Test.** `test_extended_chained_schedule_is_refused`. `test_changed_schedule_replaces_a_positive_rate` has the refusal and its remedy.

**Removing that cost.** The only saved value that depends on the function is the rate. So if the digest differs or is missing, a forked child calls
the function for `last_epoch`, and the resume is refused only if that gives another rate than the scheduler's `_last_lr`. The child keeps a draw or
a count from the job, and nothing is assigned, which was the fault of the earlier attempts. A function that reads a value which has changed since its
last call still needs the option. `test_function_that_gives_the_saved_rate_needs_no_option` shows it, and `tests/fixtures/test_stored_frameworks.py`
for a default Trainer of 0.5.0.
