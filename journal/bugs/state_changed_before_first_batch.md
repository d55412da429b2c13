# An unverified resume applied a change of `state` twice

**Found by** the fixer of [draw_before_first_batch](draw_before_first_batch.md), a model. A job that assigned
`state["total"]` between `worker.steps` and its loop lost its total when it was extended, with exit code 0.

**Cause.** That code runs after each restore. Only the replay check noticed, and a final checkpoint or a changed program
has none for the state.

**Fix.** Such a resume digests the state after the restore and at the first request of a batch, and refuses a difference
by its key. `--allow-change setup` accepts a deliberate override. Release 0.4.0 used `state` for that. But many extensions now need
`state` to confirm a list's order or a rate of 0, and would have lost the total without a refusal.

**Test.** `test_unverified_resume_refuses_a_change_of_the_state_before_the_first_batch` in
`tests/cluster/acceptance/test_input_changes.py`.

**Cost.** Two digests of the state in such a resume. A harmless change at that point is refused too.
