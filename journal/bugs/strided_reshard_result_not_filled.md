# A `reshard` result such as `whole[rank::world_size]` is not filled in place

**Found by** the tester of the library, a model.

**Symptom.** The resize was refused with `no checkpoint holds the value of table`, and with advice that would have given a wrong result.

**Cause.** The result went through a restore, which replaces an array whose strides differ from the saved ones. A `deque` lost its `maxlen` likewise.

**Fix.** The elements are copied into the initial array in its own layout, and an initial `deque` keeps its `maxlen`. It has no cost.

**Test.** `test_result_with_another_layout_fills_the_initial_objects` in `tests/unit/state/resharding/test_plain_values.py`.
