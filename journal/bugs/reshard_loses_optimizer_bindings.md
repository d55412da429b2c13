Status: fixed by a refusal, except for an optimizer whose parameters depend on the rank

# A resize gave an optimizer in `reshard` its initial parameters again

**Found by** the resize tester, a model. A step moved the optimizer from one layer to another of the same shape. The resized job trained the first layer and exited 0.

**Cause.** An optimizer's `state_dict` has only the indexes of its parameters, and is loaded into the new process's optimizer.

**Fix.** The ranks exchange the names of its parameters. The resize is refused if all old ranks agree, all new ranks agree, and the two lists have one length but other names.

**Left.** A snapshot does not record an optimizer's initial parameters. If they differ between ranks, a step's change looks like a new partition, which the function is meant to handle.

**Tests.** `test_optimizer_in_reshard_is_refused_if_steps_have_given_it_other_parameters`. `test_optimizer_of_the_rank_is_refused_if_steps_have_given_it_other_parameters` is expected to fail.

**Cost.** Each rank's report to the others has the names of the parameters of its optimizers in `reshard`. A job whose function would have assigned the changed parameters is refused too.
