Status: closed, with a limit: a shard that the kernel does not attribute to the worker's own process counts as another program's.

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

**Failed attempt** (commit dfcde590). A dataset that a step created was refused if its wildcard matched more files than the launch's list,
whoever had added them. That failed `test_recovery_without_any_cache_ignores_added_files`: a job that opens its validation files in each
step would end as soon as anyone added one, although the manual promises that a launch ignores it. It was undone. The two cases leave the
same files and times. An audit hook could see a write by Python, but not PyArrow's, and it would run for every call of `id`.

The loop's boundaries are now those of each phase. So a wildcard over the files that the code between two phases has written is no longer
refused (`test_phase_may_match_the_files_that_the_code_before_it_has_written`).

**Second fix.** Only the writer tells the two cases apart, and the kernel knows it. `data/index/own_writes.py` puts a fanotify mark on the
directories of each local wildcard. Since Linux 5.13, that needs no privilege and reports whether this process caused an event, in any library.
A step's wildcard is refused if it omits an entry that this process has created or written. In the fault test, the process that adds the file dies
before the next opening, so the recovery ignores it. An audit hook was rejected for its cost and for missing PyArrow's writes.

**Tests.** `test_step_may_add_a_shard_to_older_files` now requires the refusal and its remedy. `test_step_ignores_a_shard_that_another_process_adds`
has the other case. `test_shard_that_a_child_process_of_a_step_adds_is_read_or_refused` is expected to fail.

**Cost.** One system call for each directory. A process that has written beside the shards lists them at each opening in a step.

**Limit.** Without a privilege, the kernel names no other process, so a child looks like a stranger. An object store names no writer at all.
A container may forbid the call, a network file system may not support it, only 128 processes of a user can have it.

**Third fix.** A thread empties the kernel's queue, which dropped the events after the first 16,384. Where fanotify cannot watch a wildcard's
directories, a step's first opening of it installs an audit hook. That sees the files which Python code creates from then on, but not those of
PyArrow or another native writer. Counting every write of an unknown origin as the job's own is the failed attempt above.

**Tests.** `test_shard_that_a_step_adds_after_many_other_files_is_refused` and `test_shard_that_a_step_adds_is_refused_without_fanotify`.

**Cost.** The hook raises a call of `id` from 54 to 367 ns (one run of `timeit` on a loaded machine), which slows the snapshots of many small objects.

The failed attempt is `test_count_every_added_shard_as_the_jobs_own` in [`input_attempts.py`](../experiments/input_attempts.py). `test_shard_that_a_step_adds_at_a_url_is_read_or_refused` is also expected to fail.
