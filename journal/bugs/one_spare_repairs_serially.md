# After a loss only spares repaired, and no checkpoint was started

**Found by** the scale tester, a model.

**Symptom.** One spare rewrote eight parts in turn. Two more losses 65 s later left the job unable to resume.

**Cause.** Ranks helped only without a spare or without redundancy, and the interval ignored losses. Older checkpoints with less redundancy preceded the output.

**Fix.** A checkpoint is due if the idle agents cannot repair the newest one in one round. All agents help once it or the output has waited for a failure timeout. See [the design](../repair-plan.md).

**Cost.** One more checkpoint after such a loss, also after a rise of the parity. With long steps, the ranks' machines repair.

**Tests.** `test_newest_checkpoint_is_redundant_two_uploads_after_a_silent_machine` and `test_output_is_repaired_before_older_checkpoints_with_less_redundancy` in `tests/simulation/test_repair_scenarios.py`.
