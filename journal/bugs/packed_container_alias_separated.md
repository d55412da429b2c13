# A restore separated an item of a large container from its alias

**Found by** the client tester, a model. `state` held one row of a list of over 1,000 rows in an object's `state_dict`.
After a resume, a write to that row no longer reached the object. A shorter list resumed exactly.

**Cause.** If only `load_state_dict` restores an object, and copies the rows, their aliases must follow the copies. The
restore looked for these in a graph that packs the items without an alias, so it found none.

**Fix.** That graph is not packed if the snapshot has such a container with a shared list or dict.

**Test.** `test_alias_follows_a_packed_item_that_load_state_dict_copies` in `tests/unit/state/test_packing.py`.

**Cost.** Such a restore visits each item of the state's large containers once in Python; not measured.
