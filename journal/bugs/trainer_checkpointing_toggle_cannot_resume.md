Status: fixed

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

**Fix.** A function or partial that a step creates is saved as the initial one that it equals (`state/codec/function_keys.py`): the same code,
arguments and closure, where a cell counts by its value only if nothing can assign to it. Any other partial is saved by its parts. A module's hooks
are restored if each is or equals one of its initial hooks (`state/torch/hook_tables.py`), and so are their handles, with which a model with a PEFT
adapter removes them.

**Why not every hook.** The manual lets a job add its hook again in the first step after a resume. A restore of that hook would apply it twice. A job
that repeats a hook which is also an initial one in that way now has this defect, and only the replay check notices it.

**Test.** `tests/unit/state/test_changed_structure.py`, and the row `streamed_evaluation` of `test_option_table.py`. The script holds. TRL is not
installed, so it was not run.

**Cost.** A snapshot has about 10 bytes for each repeated hook. `transformers` adds one at each `enable`, and never removes it.
