# A resume separated aliases inside the state

- **Found by** the tester of the state's fixes, a model. It is a regression that no release had.
- **Symptom.** `state` held an item of a `process_local` variable and also that item's `Counter`. Updates after a resume were lost, with
  exit code 0.
- **Cause.** The fix of [listed_constant_copied](listed_constant_copied.md) replaced the item by the process's own, and left its parts as
  copies.
- **Fix.** An object is linked only if none of its parts has another alias in the state.
- **Test.** `test_part_of_an_object_of_a_listed_variable_stays_shared_within_the_state` in `tests/unit/state/test_shared_instances.py`.
- **Cost.** Such an object is restored as a copy, as in 0.5.0.
