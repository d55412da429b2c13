Status: closed for containers and arrays in new jobs; open for objects of other classes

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

## After 0.5.0

From version 5 of the input rules, a step without a transform gets the same copies, except of [what the state
holds](step_write_to_record_in_state_is_lost.md). **Test.** `test_step_gets_the_original_record_in_each_epoch`. **Cost.** One copy of each
batch.

**Failed attempt** (commit dfcde590). Objects of other classes were digested before and after the step, and refused if the dataset returned
a modified one again. That [failed a correct job](cached_property_of_record_is_refused.md), and was undone. A deep copy would duplicate
whatever a record refers to. `test_step_gets_the_original_object_of_another_class_in_each_epoch` is the expected failure.

**Failed attempt.** `_copy_value` copied every instance of the job's classes, as it copies a dataclass. The second epoch then had the original
record, but `record in hard_examples`, for a set of the dataset's objects, became false without any fault. That is a worse wrong result.

**Failed attempt** (commit 32597694). An instance of the job's own class was copied if that class defined `__eq__`. The tester of the adapters,
a model, ran three programs that 0.5.0 runs exactly. `record["label"] is YES` became false with exit 0. A record that delegates with `__getattr__`
and a node of a linked graph both raised `RecursionError`. The change was undone, and
`test_step_gets_the_original_object_although_it_compares_by_value` keeps it out.

**Failed attempt** (`test_refuse_a_field_that_two_steps_change` in [`input_attempts.py`](../experiments/input_attempts.py)). A field was refused once two steps had changed it, which accepts a cache. It also refused a job
that assigns an intermediate result to its record and then reads it, which 0.5.0 runs and resumes in its first epoch. And it missed a job of two epochs. No digest shows whether a step reads the old value.

**What is noticed**, on real processes with 0.5.0 and now. If a variable of the loop reaches the dataset, the check of variables names the write. Otherwise a resume in the second epoch failed
the replay check, and one in the first gave a sum of 680 instead of 690.
