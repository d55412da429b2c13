Status: refused

# A resize gave each rank its own seed for a generator that groups of ranks shared

**Found by** a model. With `random.seed(rank // 2)`, a resize from 4 to 6 ranks left no two ranks with the same numbers, and one from 2 to 6 left all with the same.
Tensor parallelism then applies different dropout masks to one activation.

**Cause.** The resize knew only two cases: all ranks share a generator, or none do.

**Fix.** It is refused, before anything is stored, if the old ranks' states or the new ranks' initial states form more than one group and fewer
than one for each rank. `reshard={"<torch generator>": function}` names the new groups. Taking them from the new ranks' initial states would be a
guess: a job may seed its groups in the first step.

**Cost.** A job that seeds all ranks equally, and draws a number only on rank 0, is refused too, and needs the same line.

**Test.** `test_generator_that_pairs_of_ranks_share_needs_a_function`. Release 0.4.0 cannot resize.
