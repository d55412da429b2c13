# A Lightning fit without the sanity check crashed

**Found by** the table of options in `tests/cluster/pytorch/test_option_table.py`, which a model wrote. With `num_sanity_val_steps=0` and a
validation loader, `fit` raised ``Please call `iter(combined_loader)` first``. Release 0.5.0 has the same line.

**Cause.** The adapter tested a `CombinedLoader` for truth, which calls its `__len__`.

**Fix.** It compares with `None`.

**Test.** The row `limits`, which CI runs.

**The table.** It has 13 rows for the Trainer and 12 for Lightning, each on one and two ranks, with and without a kill. This was its only find.
Two of the 50 cases run without `--expensive`. A case takes about a minute on one and a half cores. Two differences are intended: an adapter's
export also has the embeddings if the base model has no saved configuration, and `stepmark metrics` has TensorBoard's `hp_metric`.
