# A resume inherited the retention options of a refused launch

**Found by** the tester of the operator's tools, a model. Three milestones were silently not kept.

**Cause.** The options are fixed before the ranks restore, and a refusal put back only the outcome.

**Fix.** `LaunchSection.cleared_options` keeps the earlier ones, and a refusal puts them back.

**Test.** `tests/cluster/tools/test_refusals.py`, the case with `--keep-checkpoints 9`.

**Cost.** None.
