# A restore wrote saved fields into another instance of a constant

**Found by** the tester of ordinary programs, a model. A dict had another order in the new process, and 5 of 40 steps used the wrong task, with exit code 0.

**Cause.** The first fix of [listed_constant_copied](listed_constant_copied.md) identified an instance by its scalars and its order, and refilled it.

**Fix.** That mechanism is deleted. A restore gives `state` a copy and leaves the constant alone, as release 0.3.0 does.

**Test.** `test_restore_does_not_overwrite_another_member_of_a_constant` in
`tests/unit/state/test_shared_instances.py`. The script holds.

**Cost.** The job of that bug is refused by name, and no longer resumed. An unlisted constant that shares an instance with
`state` is named again.
