# One unreadable pin kept every signalled command from exiting

**Found by** the fleet tester, a model.

**Symptom.** After a loss beyond the parity, a signalled command still ran 90 s later, and `status` gave no reason.

**Cause.** The pin's fragments counted as needed, because absent holders may return. No task could move them, so no error arose.

**Fix.** The plan notes such an object, and `drain_error` names the remedy. The command exits after three failure timeouts, and says to keep its `--dir`. Completing the drain would give up a pin that a returning machine could still restore. See [the design](../repair-plan.md).

**Cost.** None.

**Tests.** `test_status_names_an_unreadable_pin_that_blocks_a_drain` in `tests/simulation/test_evacuation_scenarios.py`.
