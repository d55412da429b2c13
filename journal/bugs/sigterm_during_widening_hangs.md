# No command exited after SIGTERM to all machines while objects were widened

**Found by** the tester of the fixes, a model.

**Cause.** A regression of the [widening](narrow_code_fills_disks.md). Attempts waited while the plan had such a repair, but none runs once all machines are signalled.

**Fix.** Attempts wait only while a rewrite moves data. If no checkpoint fits, the job is `waiting`, and the commands exit after their timeout.

**Tests.** `test_objects_are_widened_if_no_checkpoint_fits_after_a_node_has_returned[True]` in `tests/simulation/test_repair_scenarios.py`.
