# The archive pruned the checkpoint before a NaN, if it was pinned during its own copy

**Found by** the tester of the operator's tools, a model. With a slow store, the job exited 0, and the step that `status` called kept was gone.

**Cause.** The end of a copy released the milestone although the published record did not call it one.

**Fix.** It is released only if the published record does. Otherwise it is copied again, which reuses its files.

**Test.** `tests/simulation/test_divergence_scenarios.py`.

**Cost.** None.
