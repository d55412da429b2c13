# An evacuation stopped the job with voters that could not restart

**Found by** the fleet tester, a model.

**Symptom.** One of three zones was lost, and two more machines got SIGTERM. The job stopped without a message, and the resume needed `--accept-bare-majority`.

**Cause.** The evacuation removed the signalled votes, but kept the lost zone's. Nothing checked the result.

**Fix.** If the others are still no such quorum, it removes the absent votes too, and the outcome waits for that. If a restart still needs a signalled vote, the outcome names the machine. See [the design](../repair-plan.md).

**Cost.** An absent machine that returns must be admitted again.

**Tests.** `test_stop_after_the_loss_of_a_zone_leaves_voters_that_can_restart` in `tests/simulation/test_evacuation_scenarios.py`.
