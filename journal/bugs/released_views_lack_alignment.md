Status: refused if no repeated step verifies the state. Limit otherwise.

# A checkpoint of an earlier release lacks the alignment of slices

**Found by** the developer who fixed [tensor_views_realigned](tensor_views_realigned.md), a model.

**Cause.** State formats 1 to 3 store neither the address nor the original row stride of a slice. One that a step has
created is restored as 0.3.0 restores it, so a matrix product with it can get other bits.

**Attempt.** No fix is possible: an unaligned slice and its `clone()` gave the same snapshot.

**Fix.** `state/compat/evidence.py` refuses state formats 1 to 3 if a floating-point array is outside the initial arrays' memory and no
reference step compares the state. `--allow-change release` accepts it.

**Cost.** Adam's moments count, so extending a finished PyTorch job of those releases needs the option.

**Limit.** A reference step does not cover a slice that is first used later.

**Test.** `test_version_3_view_that_no_step_verifies_is_refused` and `test_arrays_that_no_reference_step_verifies_are_refused`.
`test_version_3_view_keeps_its_alignment_in_new_memory` is expected to fail.
