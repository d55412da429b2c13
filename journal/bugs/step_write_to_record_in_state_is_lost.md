# A step's write to a record was dropped although `state` held the records

- **Found by** the tester of the library's fixes, a model. It is a regression that no release had.
- **Symptom.** A sum of visit counts was 0 instead of 24.
- **Cause.** The step got copies of all records.
- **Fix.** An object that the state had at `worker.steps`, or a view of such an array, is not copied. Objects that steps add to the state
  are, because testing the whole state for each batch would take a traversal.
- **Test.** `test_step_writes_to_the_records_that_the_state_holds` in `tests/unit/data/test_shared_objects.py`.
- **Cost.** One lookup for each container of a batch.
