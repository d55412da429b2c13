Status: fixed

# A resize was refused although its function had restored the change

**Found by** the tester of the last fixes, a model. Three jobs resized exactly from 2 to 3 workers on 12df0140, from a checkpoint of 0.5.0, and were refused on 1cfa954a:

- An attribute holds a parameter and a count. The function gives rank 0 the sum and the others 0, as the manual's example does.
- A step unfreezes a parameter, which only its owner adds to its optimizer. The function repeats that on the new owner.
- A step replaces the optimizer by one with more parameters, and the function repeats that.

**Cause.** The checks of [attributes](reshard_resets_inner_optimizer.md) and of [optimizers](reshard_loses_optimizer_bindings.md) required a change on every new rank,
but the initial value can be right for some. The second also read the initial optimizer, and not the one in `state`.

**Fix.** The ranks exchange what their functions have changed, and refuse only what none has. The check reads the optimizer that is now at the key path.

**Tests.** `test_function_may_restore_an_attribute_on_only_one_rank` and `test_function_may_replace_the_optimizer_or_extend_it_on_one_rank`.
The three jobs are exact again. So is the first if one rank is killed in its function, and then stays there for 45 s while the others wait.

**Cost.** If steps have made such a change, a resize has one more collective, and calls each `state_dict` once more for an optimizer.
A function that restores the change on too few ranks is not noticed, as in 0.5.0. This fix also missed [other parameters of an exchanged optimizer](reshard_misses_exchanged_optimizer.md), which a later one notices.
