# A recovery separated a replaced `optimizer.state` from its alias

**Found by** the tester of the last client fixes, a model. A step ran `state["moments"] = optimizer.state = defaultdict(dict)`. After a
recovery, `state["moments"].clear()` missed the optimizer, and the job exited 0 with other bits. Release 0.3.0 does the same.
Every alias that a step took was separated, also one of initial, added or reloaded groups.

**Cause.** A snapshot lacked the identity of an optimizer's containers, so an alias looked like a shallow copy.

**Fix.** A snapshot names each container, and the node of its alias. A restore binds them before the first `load_state_dict`.

**Test.** `test_replaced_optimizer_state_keeps_its_alias` and `test_step_can_store_aliases_of_the_containers`.

**Cost.** About 30 bytes for each container of an optimizer that has an alias or a replaced one, in an optional field.
