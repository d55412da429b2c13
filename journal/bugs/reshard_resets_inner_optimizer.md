Status: fixed by a refusal, except for a parameter that replaces another in a plain container

# A resize reset an optimizer in an attribute of a module in `reshard`

**Found by** the resize tester, a model. With `model.optimizer = SGD(model.parameters(), momentum=0.5)`, the resized job lost the momentum and exited 0.
A list of pairs of a parameter and its average was reset too. Release 0.5.0 does both.

**Cause.** The resize drops each attribute that holds the module's tensors, as the list of weights of an LSTM does, because the function provides those.

**Fix.** It is refused by the attribute's name if that reaches a changed array which no function gets and no other key or attribute holds, unless `process_local` has the name.

**Second fix.** That left the numbers, such as the learning rate of an optimizer without tensors. Each snapshot, also one of 0.5.0, has the outline of the attribute's initial value
on its own rank. So the resize compares the saved numbers, strings, keys and lengths with that, and a constant of the rank is no change.
It refuses only after the functions have run, and only if the attribute is still as initially, because `set_extra_state` or another key may restore it.

**Rejected.** Copying the attribute from rank 0 would give every rank that rank's parameters and counts. Comparing the encoded outlines after the functions
missed a changed set, whose order follows the values of its tensors.

**Left.** An outline does not say which parameter a container had, so exchanging one for another is not seen outside an optimizer.
A function that restores only a part of the attribute, or restores it on only one rank, counts as restoring it.

**Tests.** `test_optimizer_in_an_attribute_of_a_module_in_reshard_is_named`, `test_number_beside_a_parameter_in_an_attribute_is_named` and `tests/unit/state/resharding/test_dropped_values.py`,
whose `test_other_parameter_in_a_list_of_the_same_length_is_named` is expected to fail. A job that had wrong weights is refused, also from a checkpoint of 0.5.0,
and is exact with `replicated_keys` and with a key for the optimizer.

**Cost.** A job must list the attribute in `process_local` if the `state_dict` has only copies of its tensors, or if the steps compute it again,
as with a rate that each step assigns or a list of parameters that the first step caches. If steps have changed such an attribute, the resize calls each `state_dict` once more.
