Status: fixed by a refusal, except for a parameter that a step has created

# A resize undid a step's rebinding of the parameters of a module in `reshard`

**Found by** the library tester, a model. A step tied two weights, and the resized job trained them apart and exited 0. Release 0.5.0 does too.

**Cause.** The function's `state_dict` is loaded into the new process's parameters, with their initial bindings.

**Fix.** The resize is refused if two names share a parameter on one side only, or if a name has another name's initial parameter.

**Left.** A new parameter is loaded into the initial one. That is exact if the step has also given it to an optimizer in `reshard`, so it is not refused.
It is wrong if the optimizer has kept the old one, or is not in `reshard`. Comparing which parameters the optimizers hold was not tried.

**Tests.** `test_module_in_reshard_is_refused_if_steps_have_rebound_its_parameters`. The script holds. One case of `test_module_in_reshard_may_have_a_new_parameter` is expected to fail.

**Cost.** A job that exchanges two layers is refused also if its optimizer has no state.
