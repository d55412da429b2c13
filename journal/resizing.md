# Resuming with another worker count

Release 0.4.0 refused another `--workers`. The workaround, a new job with `load_state` and `skip_steps`, skipped 240 of 960 records
and repeated 240. This file covers the cluster's side: the commit, the permission, the output and the reads.
[resharding.md](resharding.md) covers the state.

## What the resize commits

| Option | Result |
|---|---|
| A successor job that imports an archive | Rejected. It keeps one worker count in each record, but copies the whole state twice, needs a new directory on every machine, and splits the output and the checkpoints between two jobs. |
| A checkpoint of the new ranks at the same step, beside the old one | Rejected. Pins, rollbacks, leases, catalogs and archives all name a checkpoint by its step. |
| The same, in place of the old one | Rejected. It deletes a saved state, perhaps a pinned one, on account of a user's function that has never run before. The first step also waits for an upload. |
| Only the new count | Chosen. The commit is three integers. A step names one checkpoint, and a rollback to that step undoes the resize. |

The first plan was the second option, because "no step runs from an uncommitted snapshot" seemed to require it. But the resharded state is a
function of a committed checkpoint, as an ordinary restore is. The price is a period in which the newest checkpoint has other ranks than the job. Each
recovery in it reshards again, so the job's functions must be deterministic. A checkpoint is due at once, and the period ends with the first step's commit.

The record's `world_size` is the launch's count, and the job's is derived from the resizes and the newest checkpoint. The opposite choice would
have changed about 60 uses in scheduling, placement and drains. This way only the uses that index a checkpoint by rank had to change:

| Use | Change |
|---|---|
| Restores, preloads and reference digests | None are sent while the counts differ. |
| Local snapshots | A set is complete at the job's count. At the launch's, three of four old ranks would have made a checkpoint. |
| Measured speeds and pending moves | Dropped, except those of machines. A move of a removed rank would have raised `IndexError` in every leader. |
| Delta bases, and the ranks of failures | Unchanged. A base is compared by its digests, and a rank above the count is already ignored. |
| Output, archives, exports and `load_state` | They use the checkpoint's ranks. |

A rank stays `starting` until the checks at its first batch have passed, and the leader commits when none is. So every refusal precedes the commit.

## The permission

A systemd unit or a Kubernetes manifest keeps its arguments, and a power loss begins a new launch. With a permission that lasts for one launch, as
the other `--allow-change` names do, `--workers 3 --allow-change workers` would shrink a job that had since grown to 6.

| Option | Result |
|---|---|
| Name the old count, as in `workers=4` | Rejected. After 4, 3 and 4 again, the stale command is valid. |
| Always name the step | Rejected. It is safe, but every first resize would need a look-up. |
| Refuse every count that the job has had | Rejected. Going back to the original count is the commonest second resize, and no stale command permits it. |
| Each count once, and after that by step | Chosen. A launch that has the permission and does not need it consumes it too, because a template may always pass it. |

## Output

New ranks could have had new output streams, which would keep each stream to one worker count. But `output --rank`, `--follow` and the archive's
segments would all need a second index. A rank instead appends to the stream of its number. A manifest keeps the sizes of the streams above its last part, so that a
rollback can truncate them. The new rank starts a new segment, and needs nothing from the old part's output tail.

## Verified byte ranges

A manifest has one digest for each object, which combines the digests of its 256 KiB blocks. Those are not stored. A fragment has one digest too.

| Option | Bytes that 12 new ranks receive from 16 parts of FSDP2, as a multiple of the state (computed) | Result |
|---|---|---|
| Download each part that a rank needs | 1.5 | Rejected. It is 2 for 16 to 17 ranks, and a rank holds whole parts besides its own state. |
| Whole fragments | 1.5 | Rejected. Every tensor has a slice in the range, so every fragment of those parts is needed. |
| Each rank downloads some objects, and serves them to its peers | 1 to 2 | Rejected. It needs a second server, and memory for the objects. |
| Store the block digests in the manifest | 1 | Rejected. It adds 24 KB to a part's entry for 400 MB, and stored checkpoints lack them. |
| Verify after use, from the blocks that all ranks have read | 1 | Rejected. The job's functions would get unverified bytes, and a mismatch would repeat the resize. |
| The holders compute the block digests first | 1 | Chosen. It needs no change of format, and nothing unverified is used. |

The ranks divide the objects, so each byte is hashed once, and gather the digests: 61 KB on each rank for each GB that is stored. That is 12.5 MB for 512 ranks of
400 MB, and 400 MB for 16,384 (both computed). The same gather spreads the manifest, of which the leader sends each rank only a slice.
The digest of a whole part is not checked, because nobody assembles one. Each of its objects is.

A resize often follows the loss of a machine, when most objects lack a fragment. Falling back to whole objects would then have been the usual case.
So a missing range is decoded from the same range of the other fragments. Only a block that fails its digest causes a whole download.

## Time

`python -m journal.experiments.resize_time DIRECTORY`: 16 ranks of 400 MB of an incompressible table, under `stepmark run` with a 3+2 code on one disk. A `reshard` function
reads row ranges, and every row is checked. The time runs from the first call of the job's function to the last rank's first batch. The fragments are evicted from the page
cache before each run, and the runs alternate. All figures are measured. Other jobs kept the load of the 32 cores between 70 and 145, so compare only within a row.

| Seconds, in three runs | Cold restore | 16 to 12 | 16 to 20 |
|---|---|---|---|
| First version | 3.7, 4.1, 4.5 | 7.8, 8.4, 11.1 | 7.2, 8.5, 10.8 |
| Final | 5.0, 4.4, 5.2 | 6.6, 5.6, 6.0 | 6.7, 5.9, 6.1 |
| Final, in a later series | 4.3, 4.5, 3.3 | 6.7, 4.8, 4.5 | |
| In that series, with direct I/O for the digests | The same runs | 10.3, 10.4, 8.5 | |
| Final, without one storage node's fragments | 4.5, 4.0, 4.2 | 9.2, 8.7, 6.6 | |

The first version hashed with direct I/O, as scrubs do, on the guess that hashing is nearly free. But the disk was the limit: the digests took as long as a
cold restore, and the ranges took as long again. The holders now hash through the page cache, which alone saves 35 to 54%. Asking an object's holders in
parallel, and reading contiguous rows without a copy, showed no gain on this one disk. A node whose page cache cannot hold its fragments of one checkpoint reads them twice.

Without a storage node, a missing range is decoded twice, once for its digests and once for its bytes. That takes up to 2.2 times a cold restore.

## What the simulator found

In 600 seeds from 53,000,000, an operator committed 1,090 resizes and 606 rollbacks, and repeated 164 stale commands, among all other faults. An earlier
100 seeds had found one bug. A refusal resets `world_size` while its ranks are still assigned, and the leader then looked up a part for a rank that the checkpoint lacked.
The same reset would have released waiting ranks into a step, so they compare the job's count with their own assignment.

Two of the 600 failed in the simulator itself: a worker that hangs forever has no peer to notice it after a resize to one worker, and
workers that outlive an outcome may step after a rollback has restored their count. Nothing of those steps can commit. Three of the next 400 failed
because the simulated worker took the holders' addresses later than the real one does.
