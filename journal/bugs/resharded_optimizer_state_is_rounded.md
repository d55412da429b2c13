# A resize casts the state of an optimizer in `reshard`

**Found by** the tester of the library and its input, a model.

**Symptom.** The float32 master weights of bfloat16 parameters were bfloat16 after a resize, so small updates were lost: the weights
summed to -1.565 instead of -1.706, with exit code 0.

**Cause.** `assign_value` called a plain `load_state_dict`, which casts the state to each parameter's dtype. It also replaces the group dicts, so
a variable that held one no longer set the rate. An ordinary restore undoes both.

**Fix.** `preserve_loaded_values` undoes both for every optimizer that the object is or holds.

**Cost.** A function must return the dtypes that the optimizer needs.

**Test.** `test_optimizer_in_reshard_keeps_its_dtypes_and_groups` in `tests/unit/state/resharding/test_module_values.py`.
