# A pass over `TorchLoader`'s loader before the first batch changed a resumed job

**Found by** the tester of the worker library, a model. After `next(iter(loader))` there, a later pass in a step or after the loop
had another order than without the recovery. Release 0.3.0 has it too.

**Cause.** The resume set the loader's generators inside `worker.steps`, and the repeated pass advanced them.

**Fix.** The first request for a batch sets them again, as it does the global generators.

**Test.** `test_pass_over_the_loader_before_the_first_batch_applies_once` in `tests/cluster/pytorch/test_plain_results.py`.
