# A Trainer could not have a collator with its own generator

**Found by** the field tester, a model. The job failed at its first checkpoint, naming `data_collator<reset>`.

**Cause.** The collator was in the state as an attribute of the Trainer, although the loader restores it.

**Fix.** The loader's collator is left to the loader, which [saves its generator](../loader-variable-values.md). Another one that a step assigns is still saved or named.

**Cost.** None.

**Test.** `test_job_equals_its_framework_alone` with `create_with_end_hook`.
