# A forked child hung on a dataset's lock

**Found by** the tester of the data fixes, a model. A step started a `prefetch=0` loader over the training dataset, and a
forked child continued its iterator. Release 0.3.0 and commit 7c01453 pass.

**Cause.** The child inherited [the lock](loaders_race_on_file_offset.md) while the parent's prefetch thread held it.

**Fix.** Only the process that has created a lock acquires it. Loaders that start in the child share a new one.

**Test.** `test_forked_child_continues_an_iterator_during_the_read_of_another_loader` in `tests/unit/data/test_shared_datasets.py`.

**Cost.** The reads of an inherited iterator are not serialized, as in 0.3.0.
