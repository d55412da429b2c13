# An FSDP2 job failed the replay check after an evaluation

**Found by** the PyTorch tester, a model.

**Cause.** FSDP2 records the order of forward passes until a backward pass, and prefetches by it. After an evaluation,
only one of a step's two executions had an additional all-gather.

**Fix.** The order is cleared at `worker.steps` and after each step, when the gathered parameters are freed.

**Test.** `test_recovery_gives_the_bits_of_a_run_without_one[evaluation]` in `tests/cluster/pytorch/test_plain_results.py`.
The script holds.

**Cost.** A backward pass in a later step than its forward pass does not prefetch.
