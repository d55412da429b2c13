# A restore bound a variable to an instance that the loop had moved into the state

**Found by** the tester of the last fixes, a model. After a recovery, a step overwrote a saved episode.

**Cause.** The fix of [listed_constant_copied](listed_constant_copied.md) refilled the new process's instance even if
the loop had rebound the variable that held it. In the new process, the variable and the state were one object.

**Fix.** At first, a snapshot followed each initial path from a variable to the instance again. Now a restore always creates
a copy, as release 0.3.0 does.

**Test.** `test_instance_that_the_loop_moves_into_the_state_is_not_aliased` in
`tests/unit/state/test_shared_instances.py`. The script holds.

**Cost.** See [listed_constant_copied](listed_constant_copied.md).
