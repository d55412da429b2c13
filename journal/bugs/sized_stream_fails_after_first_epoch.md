# A loader with more batches than its length failed both adapters

**Found by** the tester of the framework adapters, a model. A sized stream with two loader processes, or a batch sampler with a longer second epoch, failed with advice that no adapter takes.

**Cause.** Both frameworks end an epoch by count, but `TorchLoader` refused further batches.

**Fix.** Under an adapter it ignores them.

**Cost.** None.

**Test.** `test_job_equals_its_framework_alone` with `fit_with_end_hooks`.
