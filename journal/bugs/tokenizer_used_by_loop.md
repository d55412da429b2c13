# A loop that called the collator's tokenizer failed its first recovery

**Found by** the PyTorch tester, a model. The resume named `collate_fn.tokenizer._tokenizer`, although no batch
differed.

**Cause.** Each call stores its truncation and padding in the backend, which the loader's check digests.

**Fix.** The backend is left out of the comparison, and the size of its vocabulary is compared instead. The stored
digests are unchanged. Outside a loader, the check of the variables omits just those two options.

**Test.** The first three tests in `tests/cluster/pytorch/test_loader_collators.py`. The script holds.

**Cost.** Another change of the backend by the loop is noticed only if it alters a compared batch.
