# A record's `cached_property` failed the job in its second epoch

- **Found by** the tester of the library's fixes, a model. It is a regression that no release had.
- **Symptom.** `a step has modified a Document`. Records that referred to a shared vocabulary also made a step three times as long.
- **Cause.** Each object that could not be copied was digested twice, and a cache looks like any other write.
- **Fix.** That check is deleted, which [reopens a part of its bug](transform_mutates_dataset_rows.md).
- **Test.** The expected failure of that bug, which the check would turn into an error.
- **Cost.** None.
