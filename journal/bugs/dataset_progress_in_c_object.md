Status: limit, for the globals of a C library. Python cannot read them.

# A resume loses progress that a dataset keeps in a C object

**Found by** the client tester, a model.

**Cause.** `TorchLoader` accepts a seek if the batches that it reads again and the dataset's variables equal the
checkpoint's. It cannot read the memory of a C library, so it misses progress that affects only later batches.

**Attempt.** With the seeks removed from `LoaderResume`, the test below passes, and 21 tests of seeks fail. Every recovery of
every job then reads all of its earlier batches again, so a long job could stop making progress. It was undone.

**Fix, for objects.** A variable of the loader that reaches an [object without visible data](../unverified-variables.md) now prevents the seek, as an unreadable
iterator does, so the resume reads all earlier batches again. Listing it in `TorchLoader`'s `process_local` permits the seek.
`test_resume_keeps_progress_that_a_dataset_has_in_an_extension_object` shows it.

**Why the rest is open.** The repeated read cannot be limited to the datasets that use a C library's globals. In the test, the progress is a global of the C
library, and no Python object differs from those of a dataset whose C decoder has no state.

**Test.** `test_resume_keeps_progress_that_a_dataset_has_in_a_c_library` in
`tests/cluster/pytorch/test_loader_epochs.py`.

**Failed attempt, for the position of an `mmap`** (`test_compare_the_position_of_an_mmap` in [`input_attempts.py`](../experiments/input_attempts.py)). It was compared like a file's offset. That reproduced a dataset
which reads on from its position. But one that seeks before each read in ten shards then read all 66 earlier batches again instead of at most 8, and a job whose step reads a record of the dataset was refused.
`test_resume_keeps_the_position_of_a_mapping_of_the_dataset` is expected to fail.
