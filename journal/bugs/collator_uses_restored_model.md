# A collator that used the model in a loader process changed the result at a resume

**Found by** the tester of the last fixes, a model. 5 of 30 output lines differed, with exit code 0.

**Cause.** The fix of [collator_holds_model](collator_holds_model.md) left the model out of the comparison. The first
loader process has the weights of the epoch's start, and the resumed one those of the checkpoint.

**Fix.** That exemption is removed, so the resume is refused and names `collate_fn.model`, as in release 0.3.0.

**Test.** `test_model_that_a_loader_process_uses_is_named` in `tests/cluster/pytorch/test_loader_collators.py`.
The script holds.

**Cost.** A collator that holds the model without using its weights is refused again until the model is listed.
