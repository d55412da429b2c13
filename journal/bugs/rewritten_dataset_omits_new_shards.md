Status: closed for new jobs

# A dataset that a step wrote again with more shards omitted the new ones

**Found by** a tester, a model. Each step wrote `gen/*.jsonl` and opened it, with a second shard from step 5. The job exited 0 without that shard's
records. Before the fix of [rewritten_dataset_keeps_old_index](rewritten_dataset_keeps_old_index.md), it raised `DataError`.

**Cause.** That fix scans rewritten files again, and `list_launch_files` keeps only the names of the launch's first opening.

**First fix.** If the listing has a new name, a worker keeps its index, so the read of a changed file raises `DataError` again.

**Its cost.** One more listing when a rewritten dataset is opened.

**Why the shards are not read**, by reading. A recovery may repeat a step from before the shard was added, and must not read it then. The launch has one list
for each pattern, so including the shard takes a list for each opening, which changes the control record.

**Fix.** In a step, a wildcard is refused if all its files are newer than the process and one is newer than the first step. From the first
step on, it is also refused if the launch has recorded its files as the job's own, and it now matches another one.

**Tests.** `tests/unit/data/test_launch_lists.py`, where `test_step_may_add_a_shard_to_older_files` is the expected failure, and
`tests/cluster/acceptance/test_input_rules.py`.

**Cost.** A step that always writes the same names must list them too.

## After 0.5.0

From version 5 of the input rules, a dataset that a step creates is refused if its wildcard matches more files than the launch's list has,
whoever added them, and also at a URL. A dataset that was created before the loop still ignores added files, as the manual promises.

The loop's boundaries are now those of each phase. So a wildcard over the files that the code between two phases has written is no longer
refused.

**Tests.** `test_step_may_add_a_shard_to_older_files` and the two after it. **Cost.** One listing for each opening of a dataset that a step
has created.
