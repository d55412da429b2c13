# A variable in an earlier phase's `process_local` refuses every later resume

**Found by** the library tester, a model.

**Trigger.** Phase 0 appends to `recent_losses` and lists it, as in `docs/state.md`. Nothing sets or reads it afterwards, so phase 1 does not list it.
A worker dies in phase 1.

**Symptom.** Without a failure the job finishes, with no warning. The first recovery fails it: `no checkpoint holds the value of recent_losses`, and
advises the declaration that the job already has. It needs an operator and a code change.

**Cause.** `state/variables/check.py`, `VariableCheck.list_changed_keys` counts each variable without a baseline as set between the loops, and a
declared one has none. `Phases.begin_phase` stores its digest, and compares it only in a resume.

**Fix.** The id of a listed variable is recorded at the phase's end, and only a rebinding counts. A saved digest is compared with the variable's value even if
only the first process saw a change.

**Cost.** A change in place of such a variable between the loops is not compared.

**Test.** `test_variable_of_an_earlier_process_local_...` in `tests/unit/state/test_phase_variables.py`.
