Status: closed, with a limit: a step may still modify records that the dataset keeps.

# A transform that updated its record changed a dataset in memory

**Found by** the tester of datasets and output, a model. With `record["x"] = record["x"] + noise`, one kill changed 36 of 80
batches, and the job exited 0. Release 0.3.0 does the same.

**Cause.** The transform got the dataset's own objects, so the next epoch saw its writes unless a recovery had undone them.

**First fix.** The transform gets a shallow copy of a dict or list.

**Why the rest stayed open.** A deep copy was rejected without building it: it would read all of a mapped array that the transform
only crops, and duplicate whatever large object each record refers to.

**Its cost.** One shallow copy for each record. A transform can no longer cache a result in its record.

**Fix.** `data/record_copies.py` copies containers, tensors and writable arrays, for `tokenize` too, and refuses a change of any other
object's digest. Read-only views were rejected, because they would refuse correct writes to fresh batches.

**Tests.** `tests/unit/data/test_shared_objects.py`, with the limit's expected failure.

**Cost.** 5 ms for 64 images of 192 KiB; see [the decision](../user-code-thread.md). The two digests of other objects were not measured.
