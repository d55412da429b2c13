Status: open for a computed default.

# An assignment that never runs made a constant `setdefault` a lost variable

**Found by** the tester of the last client fixes, a model. The recovery was refused, with the variable's name. Release 0.3.0 passes.

**Cause.** [The check](environment_read_through_setdefault_lost.md) reads the job's code, and does not know which assignments ran.

**Fix.** A variable that the loop has added is not named while it has the literal default that all of its `setdefault` calls
pass, if nothing else reads it. A new process then gets the same value. Any other value is named. The test of that
showed that Python 3.11 missed the assignment `os.environ.update(KEY=...)`, which now counts too.

**Left.** A computed default is still named. It may differ in a later step, and then a resume would lose the first one silently.
A new job is refused for it even without the unexecuted assignment. The check sees the same single write for `os.getcwd()` and for `str(step)`, whose refusal is needed.

**Test.** `test_constant_default_is_not_named_if_its_assignment_never_runs` and the two tests after it in
`tests/unit/state/test_hidden_progress.py`. The last is expected to fail.

**Cost.** On Python 3.11, an unexecuted `update` with a computed default [now refuses a recovery](unexecuted_update_refuses_setdefault.md).

**Attempt.** [Accepting a variable whose defaults have all been equal](../experiments/state_attempts.py) passes the correct job. With `str(step // 3)` and a resume at step 3, it gives a wrong result.
