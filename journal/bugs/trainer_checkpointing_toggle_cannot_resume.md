Status: open

# Turning activation checkpointing off and on makes a Trainer unresumable

**Found by** the tester of the framework adapters, a model.

**Trigger.** A step calls `model.activation_checkpointing_disable()` and then `..._enable()`, as callbacks do around `generate`. **TRL 1.21's
`DPOTrainer` does so in every step with its default options**, and failed in the same way after a kill.

**Symptom.** The job warns and goes on. Every resume fails: "state key 'model<attributes>/transformer._gradient_checkpointing_func' held a
functools.partial ... create it before the first step". The user cannot follow that advice inside TRL, and the message offers no `process_local`.

**Cause.** Each `enable` assigns a new, equal `functools.partial` to every layer. `state/snapshot/attributes.py`, `_add_table`, stores it as a
placeholder, and `load_table` replaces the new process's working function with that. `enable` also adds another `make_inputs_require_grads` hook,
which the snapshot reports.

**Elsewhere.** Other TRL trainers that use `disable_gradient_checkpointing`, and Hugging Face models inside Lightning modules.

**Test.** `tests/known_bugs/frameworks/trainer_checkpointing_toggle_cannot_resume.py`, an expected failure. No fix has been tried.
