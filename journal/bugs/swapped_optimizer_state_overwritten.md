# A restore overwrote an optimizer state that the job kept for another task

**Found by** the tester of the client fixes, a model. A step assigned `optimizer.state`, and the replay check failed. It was a
regression of [the fix for wrappers](optimizer_wrapper_loses_param_groups.md), and in no release.

**Cause.** The restore refilled the optimizer's initial dict, although the snapshot had other contents for it.

**Fix.** A dict that is a node of the snapshot is bound again only if its values equal the loaded ones. Comparing the entries'
identities failed, because a wrapper's `load_state_dict` copies them.

**Test.** `test_step_can_exchange_the_state_of_an_optimizer`. The tester's script passes.

**Cost.** If `state` has another reference to that dict, a restore hashes the optimizer's state twice.
