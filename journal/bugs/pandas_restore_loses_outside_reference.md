# After a restore, a write to a DataFrame changed an earlier `to_numpy()` array

**Found by** the tester of the client-side fixes, a model. The history was `[100, 116, 116]` for `[100, 108, 116]`, with exit
code 0. The fix of `pandas_slice_made_contiguous.md` had caused it.

**Cause.** A block whose other user is outside `state` was restored without that user, but shared its memory with the array
again. So the next write did not copy it.

**Fix.** A block with a user outside the snapshot gets its own copy, as in 0.3.0, but with its strides.

**Test.** `test_write_does_not_reach_an_array_while_a_constant_shares_the_table` in `tests/unit/state/test_reductions.py`.
The tester's script holds.

**Cost.** None.
