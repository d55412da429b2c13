# A restore gave two parameter groups one `params` list

**Found by** the tester of the state fixes, a model. No release has it.

**Symptom.** Steps added a group and removed the first one. After a restore, one group's parameters were never updated, and
the other's twice in each step, with exit code 0.

**Cause.** `LayoutRestore` created the added group as a shallow copy of the initial group at its index, which had moved.
`load_optimizer` fills each group's list in place.

**Fix.** The created group gets its own list.

**Test.** `test_each_group_keeps_its_own_parameters`.

**Cost.** None.
