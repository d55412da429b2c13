# All of PyTorch counted as the job's code

**Found by** a tester of the fixes, a model. A regression of the fix for
[installed_loop_unchecked](installed_loop_unchecked.md), if a `DataLoader` drove the generator that called `worker.steps`.

**Cause.** The search for the caller skipped generators, and so found the library that ran the job's generator.

**Fix.** The caller of `worker.steps` is the nearest frame, generator or not. At the first batch, frames inside an
iterator do not count.

**Test.** `test_library_whose_iterator_drives_the_batches_is_not_checked` in `tests/unit/state/test_hidden_progress.py`.
The script holds.

**Cost.** None.
