Status: fixed. 0.5.0 has it.

# A restore crashes if a tensor views a read-only mapped file

- **Found by** the tester of the final fixes, a model, on real processes.
- **Symptom.** A model has `Embedding.from_pretrained(torch.from_numpy(numpy.load(path, mmap_mode="r")))`. The job runs and commits, but each restore ends with SIGSEGV,
  and the job fails after 12 of them. A buffer does the same, also with `persistent=False`. With `mmap_mode="c"` the resume is exact. No data is lost.
- **Cause.** A tensor has no read-only flag, so `ArrayRestorer` refills its memory. PyTorch warns about such a tensor when it is created.
- **Fix.** A restore reads `/proc/self/maps`, and gives a tensor in a read-only mapping new memory.
- **Rejected.** Skipping a range with equal bytes would keep the mapping, but needs a comparison for each layout, and the new memory as well.
- **Cost.** Such a tensor is a private copy after a restore. Each restore of tensors reads the list of mappings.
- **Test.** `test_restore_does_not_write_to_a_tensor_in_a_read_only_mapping`.
