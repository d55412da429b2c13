Status: open in part. The new shards are still omitted after a recovery, which the `DataError` itself may cause, or if no earlier file has changed.

# A dataset that a step wrote again with more shards omitted the new ones

**Found by** a tester, a model. Each step wrote `gen/*.jsonl` and opened it, with a second shard from step 5. The job exited 0 without that shard's
records. Before the fix of [rewritten_dataset_keeps_old_index](rewritten_dataset_keeps_old_index.md), it raised `DataError`.

**Cause.** That fix scans rewritten files again, and `list_launch_files` keeps only the names of the launch's first opening.

**Fix.** If the listing has a new name, a worker keeps its index, so the read of a changed file raises `DataError` again.

**Tests.** `test_rewritten_dataset_with_an_added_shard_is_refused`. `test_recovery_does_not_omit_a_shard_that_the_job_has_added` is an expected failure.

**Cost.** One more listing when a rewritten dataset is opened.

**Why the rest stays**, by reading. A recovery may repeat a step from before the shard was added, and must not read it then. The launch has one list
for each pattern, so including the shard takes a list for each opening, which changes the control record.
