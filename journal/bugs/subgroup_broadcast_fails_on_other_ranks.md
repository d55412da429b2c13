# A rooted collective on a subgroup raised on the ranks outside it

- **Found by** the library tester, a model.
- **Symptom.** `ValueError: Invalid process group specified`, where Gloo warns and skips the call.
- **Cause.** If a group's own `new_group` returns `None`, PyTorch omits the entry with which it translates the root.
- **Fix.** `new_group` adds that entry.
- **Test.** `test_table_of_collectives_equals_gloo_and_plain_computation` in `tests/cluster/pytorch/test_collective_table.py`.
- **Cost.** It uses a private table of PyTorch, as the method already did.
