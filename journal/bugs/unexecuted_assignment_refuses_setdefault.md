Status: open

# An assignment that never runs makes a constant `setdefault` a lost variable

**Found by** the tester of the last client fixes, a model. The recovery was refused, with the variable's name. Release 0.3.0 passes.

**Cause.** [The check](environment_read_through_setdefault_lost.md) reads the job's code, and does not know which assignments ran.

**Why it is open.** No fix was attempted. The earlier bug was worse, because it lost a value silently.

**Test.** `test_constant_default_is_not_named_if_its_assignment_never_runs`, which is expected to fail.
