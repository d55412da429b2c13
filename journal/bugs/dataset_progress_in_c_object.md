Status: open.

# A resume loses progress that a dataset keeps in a C object

**Found by** the client tester, a model.

**Cause.** `TorchLoader` accepts a seek if the batches that it reads again and the dataset's variables equal the
checkpoint's. It cannot read the memory of a C library, so it misses progress that affects only later batches.

**Why it is open.** Only reading the whole input again at each resume would reproduce such progress.

**Test.** `test_resume_keeps_progress_that_a_dataset_has_in_a_c_library` in
`tests/cluster/pytorch/test_loader_epochs.py`.
