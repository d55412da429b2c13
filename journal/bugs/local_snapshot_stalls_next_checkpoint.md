# A local snapshot one step before a checkpoint stalled the ranks

**Found by** a developer, a model, at [480 ranks](../arrival-costs.md#what-stands-in-the-way).

**Symptom.** With `--checkpoint-steps` and `--snapshot-seconds`, all ranks waited 1.4 s at the checkpoint's step. A milestone has the same wait.

**Cause.** A local attempt ends with the digests of the following step. Only then does the leader issue the permit that the checkpoint needs.

**Fix.** The ranks take no local snapshot if the next boundary has a scheduled checkpoint, which then uses that permit.

**Cost.** A failure in that one step returns to the previous local snapshot. A checkpoint that the job requests itself cannot be foreseen, and may still wait.

**Test.** `test_no_local_snapshot_directly_precedes_a_scheduled_checkpoint` in `tests/simulation/test_local_snapshot_scenarios.py`.
