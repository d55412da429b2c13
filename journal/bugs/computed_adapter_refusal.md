# The export of two kinds of adapter was refused with a raw exception

**Found by** a model, as a lead, and reproduced in one process for SHiRA and for VB-LoRA with `save_only_topk_weights`.

**Cause.** PEFT saves tensors that are not in their `state_dict`, so the map from saved keys to that dict raised an error.

**Fix.** They are refused by name, like prompt learning.

**Test.** `test_adapter_with_computed_tensors_is_refused` in `tests/unit/tools/test_weights_export.py`.

**Cost.** None.
