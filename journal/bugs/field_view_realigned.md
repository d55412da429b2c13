# A restored field of a structured array gave other bits

**Found by** the worker tester, a model. `records['price'] @ weights` differed after a recovery.

**Cause.** The snapshot rounded the stride to a multiple of the item size, and the restore aligned the address. NumPy then
chose another kernel.

**Fix.** Reduced strides keep their remainder, and an array's node has its misalignment.

**Test.** `test_field_of_a_packed_dtype_keeps_its_alignment` in `tests/unit/state/test_exact_values.py`. The script holds.

**Cost.** Such a field takes up to one more item for each element.
