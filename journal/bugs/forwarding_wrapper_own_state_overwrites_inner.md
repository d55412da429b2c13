# The state that a step assigned to a forwarding wrapper overwrote the inner optimizer's

**Found by** the tester of the last client fixes, a model. The replay check failed. Release 0.3.0 passes.

**Cause.** [Another fix](getattr_wrapper_loses_param_groups.md) restored the initial sharing, which the assignment had ended.

**Fix.** A restore reproduces [the saved sharing](rebound_optimizer_state_alias_lost.md), and removes the fields that its own
`load_state_dict` has added to a forwarding wrapper.

**Test.** `test_step_can_assign_the_state_of_a_forwarding_wrapper`.

**Cost.** None beyond that of the identity.
