# A reused id made an unchanged variable count as changed

**Found by** the fixer of [added_group_shares_params_list](added_group_shares_params_list.md), a model, when
`test_wrapped_optimizer_keeps_the_dtype_of_its_state` failed once.

**Symptom.** An object of the state had an optimizer in an unchanged attribute. Rarely, the resume was refused because of an
unrelated variable.

**Cause.** The attribute's baseline kept the ids of the temporary containers in the optimizer's `state_dict`. A later object with
one of those ids counted as part of the state, which changed the variable's digest.

**Fix.** A baseline keeps only the ids of objects with an origin, which `Origins` keeps alive, and those of the owners.

**Test.** `tests/unit/state/test_reused_ids.py`.

**Cost.** None.
