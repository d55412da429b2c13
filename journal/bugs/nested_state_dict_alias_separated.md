Status: open.

# A restore separates a nested object from an array that `state` shares

**Found by** the client tester, a model. An object in `state` delegates its `state_dict` to a nested object, which holds
an array or a list that is also another entry of `state`. Its `state_dict` returns a copy, and its `load_state_dict`
assigns that. After a resume, a write to the entry no longer reaches the nested object.

**Cause.** A snapshot omits the nested object as unchanged, because its array is saved elsewhere. After
`load_state_dict`, the restore rebinds only the outer object's unchanged attributes to their initial objects.

**Attempt.** Rebinding those of nested objects too separated an object that the outer `load_state_dict` creates anew, so
it gave a wrong result for a job that resumes exactly. It was reverted.

**Test.** `test_nested_object_keeps_sharing_an_array_that_its_state_dict_copies` in
`tests/unit/state/test_known_issues.py`.
