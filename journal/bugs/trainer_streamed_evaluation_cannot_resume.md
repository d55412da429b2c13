Status: fixed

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

**Fix.** Both adapters reset the position that an evaluation's pass leaves in a Hugging Face stream, which only its `state_dict` reads
(`integrations/evaluation_streams.py`). The attributes of a framework's object are now treated as a module's: one that cannot be saved becomes a
placeholder and is announced, a changed one is named at the checkpoint, and the others are saved.

**Rejected.** Omitting the position from all digests would hide the progress of a job that carries it from step to step with `state_dict`.

**Test.** The rows `streamed_evaluation` and `metric_tracker` of `test_option_table.py`, and
`test_unsaved_attribute_of_a_framework_object_is_announced_and_spares_the_others`. The script holds. A stream from the Hub was not tried.

**Cost.** Between two steps, the `state_dict` of an evaluation stream has its initial position.
