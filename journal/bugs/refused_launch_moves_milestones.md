# A refused launch moved the job's milestones to its `--archive`

**Found by** the tester of the operator's tools, a model. A second experiment with a forgotten `--dir` was refused, but first copied four milestones
to its URL and deleted them from the directory.

**Cause.** The leader recorded the URL of its command line at once, and a last copy followed the refusal.

**Fix.** The URL is recorded once the launch is [accepted](../accepted-launches.md), and no copy follows a refusal.

**Test.** `tests/cluster/tools/test_refusals.py`, the cases with `--archive other`.

**Cost.** None.
