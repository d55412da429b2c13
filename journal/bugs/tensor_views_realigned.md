# Restored slices of a tensor gave other bits

**Found by** the tester of datasets and output, a model. After `vector_to_parameters` and one worker kill, 2 of 12 output
lines differed, with exit code 0. Jobs with rows of a batch or a column slice in `state` failed the replay check.

**Cause.** BLAS results depend on the address of each row: modulo 16 on the tested AMD processor, and modulo 64 according
to MKL's manual. A restore aligned each new region, and a snapshot shrank the stride between rows without regard to that.
Tensors from `worker`'s collectives were in NumPy's memory, whose address modulo 64 differs between runs.

**Fix.** Each array's node has its address modulo 16, and a tensor's also the higher bits of its storage offset, modulo 64.
New memory gets that alignment. Reduced strides keep their remainder by the widest vector that fits in a row. Collectives
return tensors that are aligned to 64 bytes. An in-place restore compares no addresses: the same code gives an initial
array the same alignment, and moving it would separate its aliases. No digest changes.

**Test.** `tests/unit/state/test_alignment.py`, and `test_returned_tensors_have_the_alignment_of_new_tensors` in
`tests/unit/exchange/test_values.py`. Both scripts hold. A job with views that 0.3.0 had interrupted resumed, recovered
from a further kill, and gave the output of an uninterrupted run of 0.3.0. No Intel processor was available, so beyond
16 bytes only the addresses are tested.

**Cost.** In a snapshot, the gap after each row of a column slice grows from one item to at most 64 bytes (16 for NumPy),
and never exceeds the row. `matrix[:, :10]` of 16 `float32` columns takes 64 bytes a row instead of 44. Contiguous slices and single
columns do not grow. A restored unaligned slice takes 64 more bytes and is a view, also in the result of `load_state`.
