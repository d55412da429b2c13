# Each start took four times the memory of a listed constant

**Found by** the tester of ordinary programs, a model. With a million instances, `worker.steps` took 24 s and raised the peak from 344 MiB to 1,526 MiB.

**Cause.** The first fix of [listed_constant_copied](listed_constant_copied.md) stored a digest and the parents of every instance.

**Fix.** That mechanism is deleted. A restore gives `state` a copy and leaves the constant alone, as release 0.3.0 does.

**Test.** `test_start_keeps_nothing_for_each_member_of_a_listed_constant` in
`tests/unit/state/test_shared_instances.py`. The script holds.

**Cost.** The job of that bug is refused by name, and no longer resumed. An unlisted constant that shares an instance with
`state` is named again.
