# A complex32 `gather` raised only on the senders

**Found by** the fixer of [the same bug for float8](float8_broadcast_raises_on_root.md), a model.

**Cause.** Small broadcasts, `all_to_all`, `scatter`, `gather`, `send` and an `all_gather` into aliased outputs encode a tensor
through NumPy, which has no complex32.

**Fix.** They send such a tensor as int32.

**Test.** `test_small_complex32_tensors_are_transferred` in `tests/cluster/pytorch/test_process_group.py`.

**Cost.** These calls do not notice ranks that mix complex32 and int32. A reduction still raises on all ranks.
