Status: fixed

# A resize mixed up a model's parameters if an optimizer of the rank preceded it in `state`

**Found by** the resize tester, a model. Each rank's optimizer had `parameters[rank::world_size]`, and was in `reshard`. After a resize, DDP failed because a parameter
got no gradient, as in 0.5.0. Without DDP, a unit test showed the model and the optimizer with other parameters, and no error.

**Cause.** A parameter's origin is its first key path, here a position in that optimizer. The new rank has another parameter at that position.

**Fix.** If so, the parameter takes its key path in the module as its origin, unless steps have changed the module's submodules.

**Test.** `test_copied_model_keeps_its_parameters_after_an_optimizer_of_the_rank`. The DDP job is exact, from a checkpoint of 0.5.0.

**Cost.** With that order of keys, a resize is refused if steps have exchanged two layers of a copied model whose optimizer is in `reshard`.
