# `consolidate_state_dict` in a step failed the replay check

**Found by** the client tester, a model. A job with `ZeroRedundancyOptimizer` failed after a resume with
`a difference in its input to a collective`.

**Cause.** The replay check ignores object collectives, because a pickle holds addresses. ZeRO broadcasts its pickles with
its own `_broadcast_object`, which the check did not recognize.

**Fix.** `is_repeatable` also reads the frames of that module. ZeRO's broadcasts of parameters are still compared.

**Test.** `tests/programs/cases/ddp_zero_consolidated_state_dict.py`.

**Cost.** None.
