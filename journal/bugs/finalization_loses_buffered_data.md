# The job's finalizers saw later globals as `None`

**Found by** the tester of the client-side fixes, a model. `__del__` wrote `0None1None2None3`, and a file on the job's
function stayed empty. The first came with the fix of `global_file_not_flushed.md`.

**Cause.** Globals were released newest first, constants included, and functions' attributes not at all.

**Fix.** The `__del__` of each global runs before any is released. Immutable values stay, and functions count like classes.

**Test.** `test_files_in_globals_are_flushed` in `tests/cluster/acceptance/test_open_files.py`. The tester's script holds.

**Cost.** None.
