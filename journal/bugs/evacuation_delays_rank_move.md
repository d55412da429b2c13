# After a notice within the parity, rewrites delayed the ranks' move

**Found by** the scale tester, a model.

**Symptom.** Two of nine machines got a notice. The rank moved after 80 s and 13 rewrites of checkpoints that stayed readable.

**Cause.** Any object with under half of its redundancy made all rewrites urgent.

**Fix.** Only output and a newest checkpoint that would be unreadable precede the held checkpoint. Other tasks are cancelled for it. See [the design](../repair-plan.md).

**Cost.** Older checkpoints move later, so a short notice may leave them to the repair.

**Tests.** `test_rank_moves_before_data_that_the_parity_covers` in `tests/simulation/test_evacuation_scenarios.py`.
