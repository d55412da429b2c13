# SIGTERM to all machines started rewrites that delayed the last checkpoint

**Found by** the scale tester, a model.

**Symptom.** Eight machines got SIGTERM within 0.7 s. Nothing committed in 25 s, although a checkpoint took 12 s.

**Cause.** The first notices started rewrites, and no task was ever cancelled.

**Fix.** The tasks follow the current plan, which has none once all machines are signalled. An upload that the first notices have started, or have confined to a few machines, is replaced if it is less than half done. See [the design](../repair-plan.md).

**Cost.** The bytes of the first moments are wasted.

**Tests.** `test_sigterm_to_the_last_machines_cancels_the_rewrites_of_the_first_notices` and `test_last_checkpoint_is_not_confined_to_the_machines_whose_sigterm_comes_last` in `tests/simulation/test_evacuation_scenarios.py`.
