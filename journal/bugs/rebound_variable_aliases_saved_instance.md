# A restore bound a variable to an instance that the loop had moved into the state

**Found by** the tester of the last fixes, a model. After a recovery, a step overwrote a saved episode.

**Cause.** The fix of [listed_constant_copied](listed_constant_copied.md) refilled the new process's instance even if
the loop had rebound the variable that held it. In the new process, the variable and the state were one object.

**Fix.** A snapshot follows each initial path from a variable to the instance again. If one leads elsewhere, a restore
creates a copy, as release 0.3.0 does.

**Left.** That also applies to a member of a constant that a rebound variable held before the loop, as with
`city = cities[0]`. The constant is then named, or, if it is listed, separated from the state. A test that is expected
to fail shows the latter.

**Test.** `test_instance_that_the_loop_moves_into_the_state_is_not_aliased` in
`tests/unit/state/test_shared_instances.py`. The script holds.

**Cost.** With 200,000 instances in a variable, a start takes 1.3 s more. A snapshot takes 6 ms more if the state refers
to 100 of them, and 1.2 s if to all (twice the time of one pass, measured once on a loaded machine).
