# `stop` exits 0 after discarded steps if the recovery waits for a machine

**Found by** the tester of the quorum and archive fixes, a model. A rank's machine died without a spare. `stop` printed `stopped: step 39, committed 0`
and exited 0. Nothing committed was lost.

**Cause.** `stop` took the reached step only from the `waiting` reply, which has the committed step, and ignored the outcome's. A job without
ranks also stops so fast that the first reply has the outcome, which `stop` took for an earlier command's.

**Fix.** It takes the higher of the two steps, and counts a first reply whose outcome names this client.

**Tests.** `test_stop_fails_if_its_first_reply_has_its_own_outcome_with_discarded_steps` and
`test_stop_fails_if_a_recovery_that_waits_for_a_machine_has_discarded_steps`.

**Cost.** None.
