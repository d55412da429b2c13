Status: open

# A resize refuses a constant of the rank beside a module's parameter

**Found by** the last tester of the state, a model. A module in `reshard` had a list of pairs of a parameter and a tensor that depends on the rank, and no step changed the tensors.
The resize is refused by the attribute's name. Release 0.5.0 resized the job exactly.

**Cause.** The [refusal of changed tensors](reshard_resets_inner_optimizer.md) compares the old rank's tensor with the new rank's initial one, so another constant looks like a change.

**Why it stays,** by reading. The resize does not know the old rank's initial value. Undoing the refusal would again reset an optimizer's state or an average with exit code 0,
which is worse than a refusal that names its remedy, `process_local`.

The [comparison with the old rank's outline](reshard_resets_inner_optimizer.md), which accepts a rank's constant numbers, cannot help, since an outline has no tensor's data.
A stored digest would not suffice either: a mask that each process draws anew is unchanged too, and the weights are trained for the saved one.
The same constant without a parameter beside it is refused by design.

**Test.** `test_constant_tensor_beside_a_parameter_may_depend_on_the_rank`, which is expected to fail.
