# `worker.all_reduce` of a DTensor returned uninitialized memory

- **Found by** the library tester, a model.
- **Symptom.** The mean of FSDP2's gradient norms was `nan`, or a plausible other number, with exit code 0.
- **Cause.** A wrapper subclass has no storage. DLPack exports a null pointer for it, and `numpy()` then allocates a new array.
- **Fix.** `plain_tensors.unwrap_tensor` precedes every read of a tensor's memory in the collectives, the replay digests, the finiteness
  check and the batch digests. It waits for an asynchronous result, takes the local tensor of a replicated DTensor, and refuses every other
  class with `__torch_dispatch__`. `view_tensor_memory` also refuses a tensor whose storage was freed. Gathering a sharded DTensor was
  rejected: that is a collective, and `broadcast` reads its argument only on the root.
- **Test.** `test_collectives_of_worker_unwrap_or_refuse_tensor_subclasses` in `tests/cluster/pytorch/test_collective_table.py`.
- **Cost.** A subclass with `__torch_dispatch__` and memory of its own is now refused too.
