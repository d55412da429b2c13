Status: open. 0.5.0 has it too.

# A restore crashes if a tensor views a read-only mapped file

- **Found by** the tester of the final fixes, a model, on real processes.
- **Symptom.** A model has `Embedding.from_pretrained(torch.from_numpy(numpy.load(path, mmap_mode="r")))`. The job runs and commits, but each restore ends with SIGSEGV,
  and the job fails after 12 of them. A buffer does the same, also with `persistent=False`. With `mmap_mode="c"` the resume is exact. No data is lost.
- **Cause.** A tensor has no read-only flag, so `ArrayRestorer` refills its memory. PyTorch warns about such a tensor when it is created.
- **Tried and undone.** A [patch](../experiments/read_only_tensor.patch) read the permissions in `/proc/self/maps`, and gave such a tensor new memory. Jobs with a constant file then resumed exactly.
  But the copy [misses later writes to the file](restore_detaches_read_only_view.md), so one job got a wrong result instead of the crash. A module in `reshard` still crashed, because its `load_state_dict` writes in place.
- **Left to try.** Keep the mapping if it has the saved bytes, and refuse the restore otherwise. That needs a comparison for each layout.
- **Test.** `test_restore_does_not_write_to_a_tensor_in_a_read_only_mapping` is expected to fail.
