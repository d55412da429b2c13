# A changed `uint16` tensor behind a `GeneratedDataset` was accepted

**Found by** the tester of the client fixes, a model. It was a regression of
[the fix for tables](generated_dataset_table_change_accepted.md), and in no release.

**Cause.** `Tensor.take` raises for that dtype, and the digest then lacked even the shape.

**Fix.** A tensor is sampled as a NumPy view, like an array. The shape always counts, also for a sparse or quantized tensor.

**Test.** The `uint16` case of `test_generated_dataset_is_refused_only_if_its_table_has_changed`. The tester's script passes.

**Cost.** None.

**Since then,** the digest and its tests [were deleted](generated_dataset_edit_accepted.md).
