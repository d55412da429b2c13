# A finished phase's state, returned by its function, refuses every later resume

**Found by** the library tester, a model.

**Trigger.** `result = train_teacher(worker)` returns that phase's `state`, its DDP wrapper, or a module that was trained with
`gradient_as_bucket_view`. The next phase only reads it, as `docs/phases.md` advises. A worker dies there.

**Symptom.** Without a failure the job finishes. The first recovery fails it: `no checkpoint holds the value of result`. It needs an operator and a
code change.

**Cause.** `LoopState.digest_variables_since` (`state/loop_state.py`) digests each new variable by content, also where it reaches a finished phase's
state. That digest covers what a restore does not reproduce: the identity of AdamW's `betas` tuple and, by reading, DDP's internals and a view's whole
storage.

**Fix.** The objects of finished states count by the digest of the replay check, which a restore reproduces. A saved digest may also have the form of release 0.5.0,
so stored jobs that could resume still do.

**Cost.** A variable that the code between two loops sets is hashed once more. The attributes of a finished phase's module are not compared.

**Test.** `test_state_of_a_finished_phase_counts_by_its_saved_contents` in `tests/unit/state/test_phase_variables.py`.
