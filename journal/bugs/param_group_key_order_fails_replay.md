# The replay check failed a job whose own scheduler held `param_groups`

**Found by** the tester of the client fixes, a model. The first recovery failed if that entry of `state` preceded the optimizer.
Release 0.3.0 does the same.

**Cause.** `state_dict` moves the key `"params"` to the end of each group, the restore copied that order, and a digest covers it.

**Fix.** That key keeps its initial index. The others have the saved order.

**Test.** `test_group_keeps_its_key_order`. The tester's script passes.

**Cost.** None.
