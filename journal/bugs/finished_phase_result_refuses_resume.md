Status: open

# A finished phase's state, returned by its function, refuses every later resume

**Found by** the library tester, a model.

**Trigger.** `result = train_teacher(worker)` returns that phase's `state`, its DDP wrapper, or a module that was trained with
`gradient_as_bucket_view`. The next phase only reads it, as `docs/phases.md` advises. A worker dies there.

**Symptom.** Without a failure the job finishes. The first recovery fails it: `no checkpoint holds the value of result`. It needs an operator and a
code change.

**Cause.** `LoopState.digest_variables_since` (`state/loop_state.py`) digests each new variable by content, also where it reaches a finished phase's
state. That digest covers what a restore does not reproduce: the identity of AdamW's `betas` tuple and, by reading, DDP's internals and a view's whole
storage.

**Elsewhere.** Observed too for `center = state["center"]`, if a step stored a row or a column of a tensor or an array there.

**Test.** `tests/known_bugs/library/finished_phase_result_refuses_resume.py`, an expected failure. No fix has been tried.
