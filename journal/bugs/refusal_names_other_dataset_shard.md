# A refusal named the shard of another dataset

**Found by** the tester of the listed leads, a model.

**Symptom.** With a training and a validation shard changed, the refusal about the training dataset named only the
validation shard.

**Cause.** One cache file described the last change of any dataset.

**Fix.** Each index has its own file, with its content digest. The refusal uses those whose digest is in the loader's
fingerprint, or all if a wrapper hides the digests.

**Test.** `test_each_dataset_has_its_own_description_of_changes` in `tests/unit/data/test_indexing.py`.

**Cost.** One small file for each changed dataset. Changed datasets with equal contents are named together.
