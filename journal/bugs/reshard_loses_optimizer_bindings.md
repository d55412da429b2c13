Status: fixed by a refusal

# A resize gave an optimizer in `reshard` its initial parameters again

**Found by** the resize tester, a model. A step moved the optimizer from one layer to another of the same shape. The resized job trained the first layer and exited 0.

**Cause.** An optimizer's `state_dict` has only the indexes of its parameters, and is loaded into the new process's optimizer.

**Fix.** The ranks exchange the names of its parameters. The resize is refused if all old ranks agree, all new ranks agree, and the two lists have one length but other names.

**Second fix.** That left an optimizer whose parameters depend on the rank, on the wrong belief that a snapshot does not record the initial ones. `parameter_groups` does, also in 0.5.0.
Each old rank's saved groups are compared with it, also for an optimizer in an attribute or a wrapper. Both refusals now follow the functions, and apply only
if those have assigned no parameters. The check of a changed program took such an assignment for changed groups, and no longer does.

**Tests.** `test_optimizer_in_reshard_is_refused_if_steps_have_given_it_other_parameters`, the test after it, and `test_function_must_assign_the_parameters_that_steps_have_changed`
with the three after it. A job that had wrong weights is refused, also from a checkpoint of 0.5.0, and is exact once its function assigns the parameters.

**Cost.** Each rank's report to the others has the names of the parameters of its optimizers in `reshard`. A job whose steps assign the parameters before each use is refused until its function assigns a list too.
