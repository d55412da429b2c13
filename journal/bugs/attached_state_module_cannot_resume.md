Status: fixed, except for a submodule that a step gives its own key

# A resume is refused after a step has attached one module of the state to another

**Found by** the tester of the adapters, a model. `state` had `model` and `spare`, and a step called `model.append(spare)`. The next snapshot warns.
Release 0.5.0 refuses it too.

**Cause.** `InitialSubmodules.find_changes` knew only the initial submodules of one root, and those that steps have created.

**Fix.** It also knows those that the state's other modules still hold. Such a module is saved as a reference, and only its first root has its attributes and hooks.
One that no first root holds any more is saved with all its fields. The fix also closes [a wrong result](switched_submodule_overwrites_shared_one.md).

**Left.** After `state["current"] = heads[1]`, the submodule is a root without baselines, so its table would store every attribute, and its hooks have no initial description.
The snapshot warns, and the resume is refused. No fix was tried.

**Tests.** `test_step_may_attach_another_module_of_the_state`, and `tests/unit/state/test_attached_modules.py`, whose case `select_head_by_key` is expected to fail.
