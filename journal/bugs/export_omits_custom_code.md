# The export of a model with custom code could not be loaded

**Found by** the PyTorch tester, a model. `config.json` named a Python file that the export lacked.

**Cause.** Only the two JSON files were recorded.

**Fix.** The modules of a registered configuration and model, and their relative imports, are recorded as text, with the
`auto_map` that `save_pretrained` adds. Earlier checkpoints lack them.

**Test.** `test_model_with_custom_code_loads` in `tests/unit/tools/test_weights_export.py`. The script holds.

**Cost.** Each snapshot of such a model holds its source files.
