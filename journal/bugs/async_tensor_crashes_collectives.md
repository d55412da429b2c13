# Collectives crashed on the output of a tensor-parallel layer

- **Found by** the library tester, a model.
- **Symptom.** `all_to_all_single` ended the workers with a segmentation fault.
- **Cause.** As in [the sum of a DTensor](distributed_sum_of_dtensor_does_nothing.md), for an `AsyncCollectiveTensor`.
- **Fix.** The same unwrapping. It waits on the caller's thread, since the group's thread may have the awaited collective in its queue.
- **Test.** `test_table_of_collectives_equals_gloo_and_plain_computation` in `tests/cluster/pytorch/test_collective_table.py`.
- **Cost.** None.
