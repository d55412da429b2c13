# `BinaryDataset` took a gzip file's bytes for records

- **Found by** the tester of the client's known issues, a model.
- **Symptom.** With `drop_remainder=True`, `tokens-1.bin.gz` gave tokens outside the vocabulary.
- **Cause.** The scan tested only the file's size.
- **Fix.** The scan refuses the signatures of gzip, zstd, bzip2, xz, lz4, zip and `.npy`. Gzip's has only three bytes,
  which one of 20,000 random files would have in one dataset of 800, so a file without the suffix counts only if its
  start also decompresses.
- **Test.** `tests/unit/data/test_record_forms.py::test_binary_dataset_refuses_an_encoded_file`. The script passes.
- **Cost.** One more read of 10 bytes for each scanned file.
