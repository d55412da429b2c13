Status: open for a write below the record's top level, and for a record that is no plain dict or list.

# A transform that updated its record changed a dataset in memory

**Found by** the tester of datasets and output, a model. With `record["x"] = record["x"] + noise`, one kill changed 36 of 80
batches, and the job exited 0. Release 0.3.0 does the same.

**Cause.** The transform got the dataset's own objects, so the next epoch saw its writes unless a recovery had undone them.

**Fix.** The transform gets a shallow copy of a dict or list.

**Why the rest is open.** A deep copy was rejected without building it: it would read all of a mapped array that the transform
only crops, and duplicate whatever large object each record refers to.

**Test.** `test_transform_gets_the_original_record_in_each_epoch`, whose `write_to_array` cases are expected to fail. The
tester's script passes.

**Cost.** One shallow copy for each record. A transform can no longer cache a result in its record.
