# The export of a LoRA model with compiled layers loaded as the untrained model

**Found by** the PyTorch tester, a model. PEFT only warned of missing keys, and the logits were the base model's.

**Cause.** `_orig_mod.` was removed from each source key, but not from the exported key.

**Fix.** It is removed from both when the export reads the checkpoint, so stored checkpoints export correctly too.

**Test.** `test_adapter_in_compiled_layers_loads` in `tests/unit/tools/test_weights_export.py`. The script holds.

**Cost.** None.
