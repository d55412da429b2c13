# Resuming with changed input

## The problem

A `Loader`'s position was `step * batch_size`, in whichever order the current settings gave. The error for
a changed fingerprint advised `--allow-change NAME`, and the job then exited with code 0. Measured with
0.2.0, half way through 400,000 records in 80 shards on 4 ranks:

| Change | Records skipped | Repeated |
|---|---|---|
| The last shard deleted | 75,678 | 72,070 |
| A shard added | 52,854 | 52,854 |
| `seed` | 99,420 | 99,420 |
| `shuffle_blocks=8` | 75,587 | 75,587 |
| `batch_size` from 500 to 600 | 40,000 | 0 |
| Weights from 1:1 to 3:1, 4,000 records each | 0 | 1,000 of the second dataset |

A change between epochs was no safer, because the same step then lay elsewhere in the epoch. If the new
dataset had fewer steps than the job had run, the job finished at once.

## The cursor

It now holds the epoch, the offset in records, and a digest of everything that determines the order.
That makes these changes exact: `batch_size`, `sequence_length`, the weights of packed datasets, and any
change between the epochs of a single dataset. The digest is in each checkpoint, so it also holds after a
rollback, where the control record has only the newest fingerprint.

## Another order within an epoch

| Option | Result |
|---|---|
| Continue at the same offset, with a warning | Rejected: no user can tell which records were lost |
| Keep the old order, and leave out the deleted shard | Not built. Exact, but it needs the old block table, up to 2^19 entries that only a disposable cache has. It does nothing for a new seed |
| Carry each dataset's unread ranges over to new weights | Not built. Exact for a plain mix, but the ranks of a packed mix are at different positions |
| Refuse | Leaves a job with a lost shard no way on |
| Refuse, and restart the epoch with `--allow-change order` | Chosen: no record is skipped, and the message gives the most that repeat |

The restarted epoch has a new shuffle key. Blocks are sorted by a hash of their index, so with the old key
a dataset that lost its last shard would begin with exactly the records that were already applied.

## What cannot be known

- Other content in the same layout may be a repaired record or a reshuffled dataset.
  `--allow-change dataset` continues by id, and both the refusal and the accepted run state what that
  means for a record whose id has changed.
- A cursor of 0.2.0 is only a step. Its position follows from the record's fingerprint, unless the dataset
  has changed. The epoch length is then unknown, and the restart is from epoch 0.
- After a rollback to such a cursor, the reference digests tell whether the record's fingerprint is that of
  the checkpoint. An unverified checkpoint has none, and was at first positioned by the newest settings,
  with exit code 0. So was an archive of it. The record's `input_step` now tells from which step on its
  fingerprint holds. An earlier checkpoint without digests is refused until the user restores its settings
  and confirms them. A fingerprint in each manifest would not have helped the stored ones.
- In a record of a release, only the checkpoints of the record's own generation count as known. At first the
  newest checkpoint's generation counted, unless the outcome named a rollback. That missed an archive that a release
  made of an older checkpoint, which resumed with the later `batch_size` and exit code 0, and a launch after a
  rollback. The price is a confirmation for an unverified checkpoint after which a generation committed nothing.
