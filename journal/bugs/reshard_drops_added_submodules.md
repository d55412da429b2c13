Status: fixed by a refusal

# A resize dropped the submodules that steps had added to a module in `reshard`

**Found by** the library tester, a model. A step appended an activation, and the resized job trained the initial layout and exited 0. Release 0.5.0 refused that resize.

**Cause.** `remove_values` replaces the module's node by a reference, which also discards its changed children. The change that began to save submodules had removed the refusal.

**Twin.** The same change began to save hooks, which a resize no longer compared between the old ranks. Every new rank got those of rank 0.

The tester also showed that a DDP model's added submodule was copied with its count of the rank's records, 72 instead of 96. The check of a model's values
reads only its attribute table, which omits added submodules.

**Fix.** All three resizes are refused by name again. A module in `replicated_keys` keeps its submodules.

**Tests.** `test_module_in_reshard_is_refused_if_steps_have_changed_its_submodules` and the two tests after it. Both scripts hold.

**Cost.** The node of a module whose added submodule cannot be pickled ends with one more item, `None`.
