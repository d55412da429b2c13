# `os.environ.update` in a step refused the resume of a correct job

**Found by** the author of the [fix for `setdefault`](environment_default_fails_recovery.md), a model, and reproduced with
snapshots in one process. The job only wrote the named variables.

**Cause.** The keys of `update` counted as reads.

**Fix.** A constant does not count if the instruction that pops it is that call, or builds a dict that the call pops. A read
among the arguments, as in `update(N=os.getenv("N") + "x")`, still does. So do all constants of a call with a conditional
expression, and the key of `pop` or `del`, which undoes what an earlier step may have set. The refusal says how to list them.

**Test.** `test_key_of_an_environment_update_is_named_only_if_the_job_reads_it` in `tests/unit/state/test_hidden_progress.py`.
The scan gave equal results on Python 3.11, 3.12 and 3.13.

**Cost.** None.
