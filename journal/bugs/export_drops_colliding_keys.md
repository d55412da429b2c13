# `export` and `load_state` dropped entries whose keys looked alike

**Found by** the archive tester, a model. Instances with equal fields, members of two enumerations with one name, and NaN
keys overwrote each other, with exit code 0.

**Cause.** Outside the job a member is its name, and an export names an entry by its key's `repr`.

**Fix.** Keys and key paths that collide get their position as a suffix. Others are unchanged.

**Test.** `test_keys_that_look_alike_stay_separate_outside_the_job` in `tests/unit/state/test_exact_values.py`. The script
holds.

**Cost.** None.
