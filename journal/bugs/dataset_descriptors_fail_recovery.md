# A dataset's file descriptors were taken for records

- **Found by** the tester of the input fixes, a model.
- **Symptom.** A `TorchLoader` with 20 descriptors, or with a random sample of 32 ids, refused its recovery.
- **Cause.** Any constant with 16 numbers counted as records.
- **Fix.** A variable counts only if it is at least as long as its dataset, and is no list of open files.
- **Test.** `test_file_descriptors_may_differ` and `test_paths_samples_and_the_initial_content_of_a_cache_may_differ` in
  `tests/cluster/pytorch/test_loader_records.py`. The script holds.
- **Cost.** A list of documents that gives more records than it has items is not compared.
