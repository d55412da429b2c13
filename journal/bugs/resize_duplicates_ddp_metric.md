# A resize duplicated the sums of a metric inside a DDP model

- **Found by** the tester of the library and its input, a model.
- **Symptom.** 192 of 120 records were counted after a resize from 1 worker to 2.
- **Cause.** Everything below a DDP model counted as replicated, but DDP synchronizes only parameters and buffers.
- **Fix.** The rule of [resize_misses_module_values](resize_misses_module_values.md): it is refused by name until it is declared.
- **Test.** `tests/unit/state/resharding/test_module_values.py`.
- **Cost.** Such a resize needs a declaration.
