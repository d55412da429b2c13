Status: fixed by a refusal, except for numbers

# A resize reset an optimizer in an attribute of a module in `reshard`

**Found by** the resize tester, a model. With `model.optimizer = SGD(model.parameters(), momentum=0.5)`, the resized job lost the momentum and exited 0.
A list of pairs of a parameter and its average was reset too. Release 0.5.0 does both.

**Cause.** The resize drops each attribute that holds the module's tensors, as the list of weights of an LSTM does, because the function provides those.

**Fix.** It is refused by the attribute's name if that reaches a changed array which no function gets and no other key or attribute holds, unless `process_local` has the name.

**Left.** A changed number in such an attribute, as the learning rate of an optimizer without tensors. Refusing every such attribute would refuse exact jobs.
Comparing its numbers with the initial ones is left to try.

**Tests.** `test_optimizer_in_an_attribute_of_a_module_in_reshard_is_named` and the test after it. `test_number_beside_a_parameter_in_an_attribute_is_named` is expected to fail.

**Cost.** A job must list the attribute if the `state_dict` has only copies of its tensors, or if each forward pass computes them again.
