# `dist.all_gather` of uneven tensors failed if two ranks had none

- **Found by** the library tester, a model.
- **Symptom.** The job failed with `ranks must make the same collective calls`.
- **Cause.** Every empty tensor has address 0, so two counted as aliases. Each rank then chose a protocol by its own arguments.
- **Fix.** There is one protocol. A rank with aliased outputs gathers into temporary tensors, and copies them.
- **Test.** `test_table_of_collectives_equals_gloo_and_plain_computation` in `tests/cluster/pytorch/test_collective_table.py`.
- **Cost.** None.
