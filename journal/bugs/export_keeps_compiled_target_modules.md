# The export of a LoRA model lost the layers that were compiled first

**Found by** the tester of the client-side fixes, a model. One layer loaded without its adapter, with exit code 0.

**Cause.** `target_modules` kept `_orig_mod.`.

**Fix.** It is removed from the adapter's configuration too.

**Test.** `test_adapter_that_was_added_to_compiled_layers_loads` in `tests/unit/tools/test_weights_export.py`. The tester's
script holds.

**Cost.** None.
