# Leads without a reproduction

Testers and the authors of the fixes, all models, noticed these. Most come from reading the code.

## Storage and voters

- A copied disk can still win if the other disks could be lagging nodes and one old image, or if the copy has most disks.
- If one of three uneven domains is away for three failure timeouts and the larger remaining one is destroyed, the job can be lost.
- The rule that lets `majority - 2` voters stay absent after an orderly stop (`dead_voter_blocks_resume.md`) has had no second proof.
- Empty machines still declare the job lost if every coordinator of `--join` is on one of them.
- On a full disk, a restarted storage process crashes in `mkdtemp`. One failed delete leaks retired fragments until a restart.
- A witness whose directory fails at its start is not retried. A partial first write during `--create` may exclude a node.
- Unreadable marks are lost at a node's restart, until the next read or scrub. An unserved job exits with its repairs pending.
- Creation never completes if a sync takes three failure timeouts.
- Broken links count toward no limit of failures. A rank whose uploads always fail is named, but not moved.
- A coordinator that restarts without a leader can reopen a served job. A second job may take the status of a lingering one.

## Archives and exports

- `export --overwrite` deletes an earlier export of the other kind too, and the state export deletes its old manifest first.
- A job of 0.2.0 whose archive lags may run without any copy. With `simplecache::`, a read-back may come from the cache.
- On backends other than object stores, `mv` may expand glob characters, and `--overwrite` may fail on SMB.

## Input and state

- `launch_file_lists` grows with each new dataset path. `out/*/*` may read Spark's `_temporary/0`.
- Not covered: a damaged
  copy behind an index that one rank built alone, and stores that differ only in credentials.
- Tar members in hidden directories are records.
- A `drain` ends a job that has an undeclared variable.

## Tests

- `test_lost_time_is_right_after_the_loss_of_two_leaders` is outside its tolerance for about 1 of 6 other seeds.
