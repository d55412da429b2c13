# The sample of named files was 16 MiB for each variable

- **Found by** the tester of the library's fixes, a model. It is a regression that no release had.
- **Symptom.** A `ConcatDataset` of 100 lists of paths read 1,600 MiB before its first step.
- **Cause.** Each of 256 files of each variable got at least 64 KiB.
- **Fix.** A variable has a fixed sample of 512 KiB, and the first 32 variables count. A shared budget was rejected, because a digest would
  then change with the number of other variables.
- **Test.** `test_sample_of_named_files_is_bounded` in `tests/cluster/pytorch/test_loader_records.py`.
- **Cost.** A smaller sample.
