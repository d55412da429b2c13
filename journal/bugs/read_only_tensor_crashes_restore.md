Status: open. 0.5.0 has it too.

# A restore crashes if a tensor views a read-only mapped file

- **Found by** the tester of the final fixes, a model, on real processes.
- **Symptom.** A model has `Embedding.from_pretrained(torch.from_numpy(numpy.load(path, mmap_mode="r")))`. The job runs and commits, but each restore ends with SIGSEGV,
  and the job fails after 12 of them. A buffer does the same, also with `persistent=False`. With `mmap_mode="c"` the resume is exact. No data is lost.
- **Cause.** A tensor has no read-only flag, so `ArrayRestorer` refills its memory. PyTorch warns about such a tensor when it is created.
- **Considered, not tried.** The restore could read the permissions in `/proc/self/maps`. It would then skip a read-only range with equal bytes, and give the tensor new memory otherwise.
  That changes every restore, and there was no time left to test it.
- **Test.** `test_restore_does_not_write_to_a_tensor_in_a_read_only_mapping` is expected to fail.
