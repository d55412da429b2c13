# A resize dropped the gradients of a value in `reshard`

**Found by** the fixer of [resize_misses_module_values](resize_misses_module_values.md), a model. After a resize between two steps that
accumulate, the update lacked the earlier steps, with exit code 0. A plain tensor that requires a gradient had the same fault.

**Cause.** A function gets and returns a `state_dict`, and `load_state_dict` assigns no gradients.

| Option | Result |
|---|---|
| Apply the function to the gradients too | Rejected by reasoning: it assumes a linear function, and `old[0]` would keep only one rank's partial sum. |
| Refuse every resize with gradients | Rejected by reasoning: a loop that begins with `zero_grad` has stale ones at every checkpoint. |
| A placeholder that the first step must clear | Built. It refused a step that does not touch the module, which failed `test_module_and_optimizer_of_each_rank_are_repartitioned`. |
| A placeholder in every step until one clears it | Chosen |

**Fix.** `state/resharding/gradients.py`. The placeholder is a tensor without data. `zero_` and an assignment replace it, and every other
operation is refused. Between steps it is removed, and a snapshot lists its tensor. Gradients of zero stay zero, and the function may assign `.grad`.

**Test.** `tests/unit/state/resharding/test_gradients.py`. On real processes, an accumulating job was refused at 3 workers, and then finished
with the right sums at its earlier 2. A job that clears first finished at 3.

**Cost.** The new ranks together read the old gradients once. The refusal comes in a step, after the count has changed. If that step is not the
first, going back needs the pinned old checkpoint.
See also [resize_refuses_unread_gradients](resize_refuses_unread_gradients.md).
