Status: open

# A recovery separates a replaced `optimizer.state` from its alias

**Found by** the tester of the last client fixes, a model. A step ran `state["moments"] = optimizer.state = defaultdict(dict)`. After a
recovery, `state["moments"].clear()` missed the optimizer, and the job exited 0 with other bits. Release 0.3.0 does the same.

**Cause.** A snapshot lacks [the identity of these containers](step_changes_wrapped_param_groups.md), so an alias looks like a shallow copy.

**Why it is open.** No fix was attempted. It needs that identity in the snapshot.

**Test.** `test_replaced_optimizer_state_keeps_its_alias`, which is expected to fail.
