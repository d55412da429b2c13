Status: open in part. Files that the dataset reads on demand, tables, most of a large mapped array, and in a recovery any mapped array, are not compared.

# A `TorchLoader` resumed on rewritten data

- **Found by** the tester of known issues, a model.
- **Symptom.** 100 records were skipped and 100 repeated, with exit code 0.
- **Cause.** A resume compared only the variables that the job had changed.
- **Fix.** The cursor keeps the initial digests of arrays, tensors and lists of plain records, and a 16 MiB sample of
  read-only mapped arrays (`record_variables.py`). A variable that any process changes is a cache, and is dropped. Lists
  of paths are left out, since they differ between machines.
- **Why not all.** Stepmark does not know which files a dataset will open, and reading every record would run its side
  effects and take an epoch at each recovery.
- **Test.** `tests/cluster/pytorch/test_loader_records.py`, whose case `file` is the expected failure. The script holds,
  also with `--in-memory`.
- **Cost.** Each snapshot reads up to 16 MiB of mapped arrays; not timed. An array as long as the dataset that differs between
  processes, such as an uninitialized one that nothing has written yet, refuses a resume until it is listed in `process_local`.
