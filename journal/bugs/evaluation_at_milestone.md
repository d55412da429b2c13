# An evaluation at a milestone restarted a healthy job

**Found by** the recovery tester, a model. Rank 0 evaluated for 25 s after the last collective of each milestone's step. Every milestone
was aborted with `no progress for 20 s`, and all ranks restarted. An evaluation of over 21 minutes would never have ended.

**Cause.** An attempt's timeout started with the first rank's snapshot, although other ranks had not reached that boundary.

**Fix.** The timeout does not run while a rank is still stepping toward its snapshot. The failure detector limits that rank, with its
rules for blocked and computing ranks; see [hang_unnoticed_while_others_hold.md](hang_unnoticed_while_others_hold.md).

**Test.** `test_milestone_waits_for_a_rank_that_works_after_its_last_collective` in the simulator fails without it. The script holds.

**Cost.** An upload that stalls during such a step is aborted only after the step.
