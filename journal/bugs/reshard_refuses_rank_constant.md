Status: open

# A resize refuses a constant of the rank beside a module's parameter

**Found by** the last tester of the state, a model. A module in `reshard` had a list of pairs of a parameter and a tensor that depends on the rank, and no step changed the tensors.
The resize is refused by the attribute's name. Release 0.5.0 resized the job exactly.

**Cause.** The [refusal of changed tensors](reshard_resets_inner_optimizer.md) compares the old rank's tensor with the new rank's initial one, so another constant looks like a change.

**Why it stays,** by reading. The resize does not know the old rank's initial value. Undoing the refusal would again reset an optimizer's state or an average with exit code 0,
which is worse than a refusal that names its remedy, `process_local`. No fix was tried.

**Test.** `test_constant_tensor_beside_a_parameter_may_depend_on_the_rank`, which is expected to fail.
