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

**Other hooks.** A named function of the job and a method of an object of the state are restored too. A lambda or closure that a step creates is not,
because a checkpoint holds no code.

**Failed attempt.** The first version restored a hook whose handle was a listed variable. The resumed step then removed the initial hook instead,
and applied the new one twice. Now a table is restored only if the snapshot has all of its live handles. A job may also add its hook again in the
first step, as the manual advises, so a restored function or method gives way to an equal one in that step.

**Limit.** If the steps add one such hook twice, and a resume begins with the second addition, the first is lost, as it was before. The replay
check notices that. A job that repeats an initial hook once in each process, and keeps no handle, gets it once more after each resume.

**Test.** `tests/unit/state/test_changed_structure.py`, and the row `streamed_evaluation` of `test_option_table.py`. The script holds. TRL is not
installed, so it was not run.

**Cost.** A snapshot has about 10 bytes for each repeated hook. `transformers` adds one at each `enable`, and never removes it.
