Status: fixed by a refusal

# A resize reset an optimizer in an attribute of a module in `reshard`

**Found by** the resize tester, a model. With `model.optimizer = SGD(model.parameters(), momentum=0.5)`, the resized job lost the momentum and exited 0.

**Cause.** The resize drops each attribute that holds the module's tensors, as the list of weights of an LSTM does, because the function provides those.

**Fix.** It is refused by the attribute's name if the optimizer has tensors in its state, no function gets any of them, no other key holds it, and `process_local` lacks the name.

**Test.** `test_optimizer_in_an_attribute_of_a_module_in_reshard_is_named`.

**Cost.** A module whose `state_dict` has only copies of those tensors must list the attribute.
