# A resume reset the sampler inside a validation loader's `BatchSampler`

**Found by** the tester of the framework adapters, a model. Later validations read other records, and a plateau schedule gave other weights.

**Cause.** Of PyTorch's samplers, only the `generator` of the outermost was saved, and nothing else was checked.

**Fix.** All attributes of each nested sampler are attributes of the key `validation`. A job's own sampler inside one is saved or named like any attribute.

**Cost.** A snapshot compares the samplers' `indices`, and holds their `weights`.

**Test.** `test_job_equals_its_framework_alone` with `fit_with_end_hooks`.
