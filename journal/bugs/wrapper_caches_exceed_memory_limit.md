Status: a documented limit

# The caches of wrapped file datasets are outside `max_window_bytes`

**Found by** a model, while it added the limit.

**Cause.** A user's dataset reads its file dataset by id, through that dataset's own cache of up to 256 MiB. The loader does not know which
blocks those ids need, so it cannot keep only their next records. One cache for all would miss on every batch of a mix that exceeds it.

**Attempt.** One least-recently-used cache of 4 MiB for the test's 40 datasets cut the peak from 29 to 13 MiB, but 20 steps loaded 1,600 blocks instead of 80:
every batch missed in every dataset. It was undone.

**Test.** `test_memory_limit_covers_wrapped_datasets`, which is expected to fail.
