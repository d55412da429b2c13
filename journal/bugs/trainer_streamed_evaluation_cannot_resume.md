Status: open

# A Trainer with a streamed `eval_dataset` can never resume

**Found by** the tester of the framework adapters, a model.

**Trigger.** `eval_dataset` is a Hugging Face `IterableDataset`, and one evaluation has run.

**Symptom.** Checkpoints commit without a message. Every resume fails: "no checkpoint holds the value of state/trainer<attributes>/_mixed_mesh_grads,
.../current_gradient_accumulation_steps, .../eval_dataset". If a local variable also holds the stream, the first checkpoint names only that variable.
With it listed, the job runs on, and the resume fails in the same way.

**Cause.** Iterating changes the stream, which cannot be saved. `state/snapshot/attributes.py`, `_add_table`, then omits every attribute of the
`trainer` holder (`integrations/declared_fields.py`), including a subclass's counters. Only `finish_restore` reports that, although
`AttributeHolder.load_state_dict` can never restore them. Lightning's holder is a module, and names the same stream at the first checkpoint.

**Elsewhere.** Any unsavable attribute that a step gives the Trainer. With a list as `train_dataset`, the job instead fails at a checkpoint with the
unrelated name `_signature_columns<reset>`.

**Test.** `tests/known_bugs/frameworks/trainer_streamed_evaluation_cannot_resume.py`, an expected failure. No fix has been tried.
