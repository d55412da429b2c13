# The export of an AdaLoRA model could not be loaded

**Found by** the PyTorch tester, a model. `from_pretrained` raised a size mismatch.

**Cause.** The configuration had the pruned `rank_pattern`, for which PEFT expects sliced tensors. Training only masks them.

**Fix.** An export of unsliced tensors has no `rank_pattern`, and so gives exactly the trained model's logits. The keys are
mapped without the pattern, which PEFT would also have changed.

**Test.** `test_pruned_adalora_adapter_loads` in `tests/unit/tools/test_weights_export.py`. The script holds.

**Cost.** The adapter has its initial rank, and is larger than that of `save_pretrained`.
