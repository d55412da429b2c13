Status: open

# A `reshard` result such as `whole[rank::world_size]` is not filled in place

**Found by** the library tester, a model.

**Trigger.** Steps update a two-dimensional NumPy table in place, through a variable. Its function returns the rank's rows round-robin, with the
initial array's shape and dtype. The job is resized from 2 to 3 workers.

**Symptom.** `cannot resume from step 6: no checkpoint holds the value of table`. The advice is `process_local=["table"]`, which by reading would let
the steps update a table of zeros outside `state`. The real remedy, `.copy()`, is not named.

**Cause.** `state/resharding/rank_values.py`, `assign_value` captures the result with its strides. `_is_compatible` (`state/snapshot/regions.py`) then
rejects the initial array, and the builder allocates a new one. `_match_initial_objects` compares only shape and dtype.

**Elsewhere.** Observed too for a Fortran-order initial array, and for a `deque` result without the initial `maxlen`.

**Test.** `tests/known_bugs/library/strided_reshard_result_not_filled.py`, an expected failure. No fix has been tried.
