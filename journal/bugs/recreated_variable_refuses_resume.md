# A jitted step that each phase defines refuses the resume

**Found by** the library tester, a model.

**Trigger.** A JAX job defines `@jax.jit def train_step`, which closes over that phase's optax optimizer, before each of two loops. A worker dies in
the second.

**Symptom.** Without a failure the job finishes. The first recovery fails it: `no checkpoint holds the value of train_step`.

**Cause.** `state/variables/check.py`: `VariableCheck.start_loop` keeps `_wrapper_ids`, the ids of the loop's iterators, without references. They are
freed when the phase ends. `list_changed_keys` runs later, and takes a new object at such an address (here a `PjitInfo`) for an exempt one. So the
recreated variable counts as changed in one process only, and `Phases.begin_phase` finds two different sets of names.

**Fix.** The ids are dropped at the phase's end, and a variable that reached an iterator counts only if it is rebound. `_exempt_indexes` is read only for objects that are alive.

**Cost.** None.

**Test.** `test_object_at_the_address_of_a_freed_iterator_...` in `tests/unit/state/test_phase_variables.py`.
