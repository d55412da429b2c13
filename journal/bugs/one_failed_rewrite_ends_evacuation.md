# One failed rewrite ended an evacuation that was making progress

**Found by** the fleet tester, a model.

**Symptom.** An agent was killed 2 s into a notice of 120 s. The signalled commands exited after 19 s while the other rewrites went on, and the checkpoint was lost.

**Cause.** The last error stayed until a rewrite committed, and it meant that nothing moved.

**Fix.** `is_evacuating` follows the tasks' bytes, and `drain_error` is set only while none move. After three transfers of one object have failed, its bytes no longer count. See [the design](../repair-plan.md).

**Cost.** With full disks, each object may be downloaded three times before the commands give up.

**Tests.** `test_failed_rewrite_does_not_end_an_evacuation_that_advances` and `test_rewrites_that_move_bytes_and_always_fail_are_no_progress` in `tests/simulation/test_evacuation_scenarios.py`.
