# A small float8 `broadcast` raised only on the root

**Found by** the tester of the listed leads, a model.

**Symptom.** Four elements failed the job, and two million worked. A job that caught the error kept restarting.

**Cause.** Small broadcasts, `all_to_all`, `scatter`, `gather` and `send` encode a tensor through NumPy, which has no
float8.

**Fix.** They send such a tensor as uint8. The messages and digests of other dtypes are unchanged.

**Test.** `test_small_float8_tensors_are_transferred` in `tests/cluster/pytorch/test_process_group.py`.

**Cost.** These calls do not notice ranks that mix float8 formats or uint8.
