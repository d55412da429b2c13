# A resize reset the non-persistent buffers of a module in `reshard`

- **Found by** the library tester, a model.
- **Symptom.** The buffer returned to its initial value, with exit code 0.
- **Cause.** The function's result is a `state_dict`, which omits such buffers.
- **Fix.** The rule of [resize_misses_module_values](resize_misses_module_values.md): it is refused by name until it is declared.
- **Test.** `tests/unit/state/resharding/test_module_values.py`.
- **Cost.** Such a resize needs a declaration.
