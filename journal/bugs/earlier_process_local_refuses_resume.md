Status: open

# A variable in an earlier phase's `process_local` refuses every later resume

**Found by** the library tester, a model.

**Trigger.** Phase 0 appends to `recent_losses` and lists it, as in `docs/state.md`. Nothing sets or reads it afterwards, so phase 1 does not list it.
A worker dies in phase 1.

**Symptom.** Without a failure the job finishes, with no warning. The first recovery fails it: `no checkpoint holds the value of recent_losses`, and
advises the declaration that the job already has. It needs an operator and a code change.

**Cause.** `state/variables/check.py`, `VariableCheck.list_changed_keys` counts each variable without a baseline as set between the loops, and a
declared one has none. `Phases.begin_phase` stores its digest, and compares it only in a resume.

**Elsewhere.** `save_variables=False` in an earlier phase only; the trial restore.

**Test.** `tests/known_bugs/library/earlier_process_local_refuses_resume.py`, an expected failure. No fix has been tried.
