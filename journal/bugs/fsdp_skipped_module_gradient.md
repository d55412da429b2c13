# An unreduced FSDP2 gradient of a skipped module could not be resumed

**Found by** the PyTorch tester, a model. Each attempt raised `AttributeError: _unsharded_param`.

**Cause.** FSDP2 ends a backward pass for every module, and needs an object that a module's first all-gather creates.

**Fix.** After a restore, each group creates that object without a collective when its first backward pass ends. The
restore itself is too early, because the dtypes of mixed precision are not yet set.

**Test.** `test_recovery_gives_the_bits_of_a_run_without_one[skipped]` in `tests/cluster/pytorch/test_plain_results.py`.
The script holds. PyTorch 2.16 still refuses unreduced gradients.

**Cost.** None.
