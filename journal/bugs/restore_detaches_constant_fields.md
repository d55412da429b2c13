# A restore separated a constant's instance from a dict that it shared

**Found by** the tester of ordinary programs, a model. One client kept an old learning rate, with exit code 0.

**Cause.** The first fix of [listed_constant_copied](listed_constant_copied.md) refilled the constant's own instance with copies of its fields.

**Fix.** That mechanism is deleted. A restore gives `state` a copy and leaves the constant alone, as release 0.3.0 does.

**Test.** `test_restore_does_not_detach_the_fields_of_a_constant` in
`tests/unit/state/test_shared_instances.py`. The script holds.

**Cost.** The job of that bug is refused by name, and no longer resumed. An unlisted constant that shares an instance with
`state` is named again.
