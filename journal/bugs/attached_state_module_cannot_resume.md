Status: open

# A resume is refused after a step has attached one module of the state to another

**Found by** the tester of the adapters, a model. `state` had `model` and `spare`, and a step called `model.append(spare)`. The next snapshot warns.
Release 0.5.0 refuses it too.

**Cause.** `InitialSubmodules.find_changes` knows only the initial submodules of one root, and those that steps have created.

**Why it stays**, by reading. The module would have two attribute tables, and the second has no baselines, so it would store every
attribute. No fix was tried.

**Test.** `test_step_may_attach_another_module_of_the_state`, an expected failure.
