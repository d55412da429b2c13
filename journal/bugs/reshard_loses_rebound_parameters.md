Status: fixed by a refusal

# A resize undid a step's rebinding of the parameters of a module in `reshard`

**Found by** the library tester, a model. A step tied two weights, and the resized job trained them apart and exited 0. Release 0.5.0 does too.

**Cause.** The function's `state_dict` is loaded into the new process's parameters, with their initial bindings.

**Fix.** The resize is refused if two names share a parameter on one side only, or if a name has another name's initial parameter.

**A new parameter** is loaded into the initial one at its position. That is exact if the step has replaced the old one in all of its holders, and all are in `reshard`.
So the resize pairs each saved parameter with the object that gets its value, and is refused unless a new parameter and its object occur in only one pair.

**A false refusal.** The resize tester, a model, found that the first fix refused a job that 0.5.0 resized exactly: an optimizer of the rank's own parameters preceded the model in `state`.
The origins of the parameters were then positions in that optimizer, which looked moved. Such origins are now left to [the check of optimizers](reshard_loses_optimizer_bindings.md).

**Tests.** `test_module_in_reshard_is_refused_if_steps_have_rebound_its_parameters`, `test_new_parameter_is_refused_if_the_optimizer_would_get_another` and
`test_optimizer_in_reshard_may_have_the_parameters_of_its_rank`. The script holds.

**Cost.** A job that exchanges two layers is refused also if its optimizer has no state. One that replaces a parameter may be refused if its optimizer's parameters depend on the rank.
