Status: open

# A checkpoint of an earlier release lacks the alignment of slices

**Found by** the developer who fixed [tensor_views_realigned](tensor_views_realigned.md), a model.

**Cause.** State formats 1 to 3 store neither the address nor the original row stride of a slice. One that a step has
created is restored as 0.3.0 restores it, so a matrix product with it can get other bits.

**Attempt.** No fix is possible: an unaligned slice and its `clone()` gave the same snapshot.

**Test.** `test_version_3_view_keeps_its_alignment_in_new_memory` in `tests/unit/state/test_alignment.py` is expected to fail.
