# A million small objects

## Problem

Each list, tuple and dict was a node with a key path and an origin. A list of 1,000,000 small dicts
(55 MB) took a pause of 5 to 9 s and a restore of 34 s.

## Options

Only the last was built. The others were rejected for what they cannot express.

| Option | Why not |
|---|---|
| Pickle with a restricted loader | Its bytes depend on which strings are one object, so they are no digest. It does not report aliases to the rest of the state. |
| `marshal` | Unsafe on malformed input, and turns any buffer into `bytes` |
| MessagePack alone | Turns tuples into lists, and loses aliases |
| Columns, with MessagePack for those without tuples or aliases | Chosen. Every pass over a column is a `map`, `chain` or NumPy call. |

An inner list or dict needs its identity only if something else refers to it, which its reference count
shows. This is not the inference that [the restore gave up](saved-variables.md): a count that is too high
costs a node and changes no result. Digests must not depend on a dead variable, so they separate only
objects that occur twice inside the container. The first draft missed that a shared tuple shares the
lists in it, although each has a count of one.

## Results

CPU seconds from `experiments/small_objects.py`, medians of three, on a loaded machine. The restore
starts from an empty initial container; a large initial one is walked twice more in a resumed job.

| 1,000,000 | `dumps` | Snapshot | Digest | `loads` | Restore |
|---|---|---|---|---|---|
| Dicts, 57 MB | 1.11 | 0.73 | 0.76 | 0.66 | 1.30 |
| Tuples | 0.71 | 0.43 | 0.42 | 0.41 | 0.92 |
| Strings | 0.22 | 0.04 | 0.03 | 0.10 | 0.15 |
| Nested lists | 1.88 | 1.05 | 1.10 | 0.80 | 1.43 |
| Entries of one dict | 0.32 | 0.13 | 0.11 | 0.58 | 0.73 |

Dataclasses, NumPy scalars, and containers whose items mostly have aliases still take a node each.

## Constants in variables

The guess that the same encoding would make a constant list cheap was wrong: its digest takes longer than
hashing the items' addresses. That check now works in chunks that fit the cache, and reads a list's item
array in place: 158 ms for each snapshot and 1.2 s at the start, against 461 ms and 1.8 s in one
simultaneous run. It also covers string keys, which `gc.get_referents` omits; a replaced key was lost.

Digests of 10,000 tensors went only from 133 to 113 ms. The profile is flat, and reading each tensor's
properties is its largest part.
