Status: open

# A jitted step that each phase defines refuses the resume

**Found by** the library tester, a model.

**Trigger.** A JAX job defines `@jax.jit def train_step`, which closes over that phase's optax optimizer, before each of two loops. A worker dies in
the second.

**Symptom.** Without a failure the job finishes. The first recovery fails it: `no checkpoint holds the value of train_step`.

**Cause.** `state/variables/check.py`: `VariableCheck.start_loop` keeps `_wrapper_ids`, the ids of the loop's iterators, without references. They are
freed when the phase ends. `list_changed_keys` runs later, and takes a new object at such an address (here a `PjitInfo`) for an exempt one. So the
recreated variable counts as changed in one process only, and `Phases.begin_phase` finds two different sets of names.

**Elsewhere.** Any variable that is recreated with an equal value between loops, such as a loss module or a dataset. `_exempt_indexes` also holds ids.

**Test.** `tests/known_bugs/library/recreated_variable_refuses_resume.py`, an expected failure that passes if the allocator chooses other addresses. No fix has been tried.
