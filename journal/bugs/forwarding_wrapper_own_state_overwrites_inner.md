Status: open

# The state that a step assigns to a forwarding wrapper overwrites the inner optimizer's

**Found by** the tester of the last client fixes, a model. The replay check failed. Release 0.3.0 passes.

**Cause.** [Another fix](getattr_wrapper_loses_param_groups.md) restores the initial sharing, which the assignment had ended.

**Why it is open.** No fix was attempted. The earlier bug was worse: it gave a wrong result without such an assignment, which has no effect on the
inner optimizer anyway.

**Test.** `test_step_can_assign_the_state_of_a_forwarding_wrapper`, which is expected to fail.
