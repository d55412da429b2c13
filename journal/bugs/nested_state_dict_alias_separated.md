# A restore separated a nested object from an array that `state` shares

**Found by** the client tester, a model. An object in `state` delegates its `state_dict` to a nested object, which holds
an array or a list that is also another entry of `state`. Its `state_dict` returns a copy, and its `load_state_dict`
assigns that. After a resume, a write to the entry no longer reached the nested object.

**Cause.** A snapshot omits the nested object as unchanged, because its array is saved elsewhere. After
`load_state_dict`, the restore rebound only the outer object's unchanged attributes to their initial objects.

**Fix.** It also rebinds each field of an instance inside an unchanged attribute, if that referred to an object that the restored
state still has. Rebinding every field, an earlier attempt, separated an object that the outer `load_state_dict` creates anew.

**Test.** `tests/unit/state/test_nested_aliases.py`.

**Cost.** One pass over these instances in a restore.
