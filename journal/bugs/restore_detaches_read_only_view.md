Status: open. 0.5.0 has it too.

# A restored view of a mapped file misses later writes to the file

- **Found by** the tester of the last two fixes, a model, on real processes.
- **Symptom.** `state` has a read-only array that views a mapped file. Steps 0 and 8 assign to that file through a second mapping, whose `NAME<writes>` is in `process_local`.
  After a stop at step 4, the job's sum is 40 instead of 104, with exit code 0. The replay check passes, because step 4 does not write.
  A tensor with `mmap_mode="c"` does the same. With `mmap_mode="r+"` the resume is exact.
- **Cause.** `ArrayRestorer` gives a read-only array new memory, and its write to a copy-on-write mapping makes the pages private.
- **Tried.** No fix: it was found minutes before the release. A restore could leave a mapping with the saved bytes alone, but after a kill the file may have later bytes, and that needs a refusal.
  The [fix for read-only tensors](read_only_tensor_crashes_restore.md) extended this bug to them, and was undone.
- **Test.** `test_read_only_view_of_a_mapped_file_has_later_writes` is expected to fail.
