# `stop` exits 0 after discarded steps if the recovery waits for a machine

**Found by** the tester of the quorum and archive fixes, a model. A rank's machine died without a spare. `stop` printed `stopped: step 39, committed 0`
and exited 0. Nothing committed was lost.

**Cause.** `stop` took the reached step only from the `waiting` reply, which has the committed step, and ignored the outcome's.

**Fix.** It takes the higher of the two.

**Test.** `test_stop_fails_if_a_recovery_that_waits_for_a_machine_has_discarded_steps`.

**Cost.** None.
