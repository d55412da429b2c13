Status: open

# On Python 3.11, an `os.environ.update` that never runs now refuses a recovery

**Found by** the tester of the data fixes, a model. A step called `setdefault` with a computed default, and the job had an
unexecuted `os.environ.update(KEY=...)`. The refusal names the variable. Commit 7c01453 passes on Python 3.11.

**Cause.** Since [the fix for literal defaults](unexecuted_assignment_refuses_setdefault.md), the check sees that assignment on 3.11
too. The rest of that bug therefore applies to it.

**Why it is open.** No further fix was attempted: the check does not know which assignments ran. The earlier bug was worse, because
it silently lost the value of an `update` that did run.

**Test.** `test_computed_default_is_not_named_if_its_update_never_runs` in `tests/unit/state/test_hidden_progress.py`, which is expected to fail.
