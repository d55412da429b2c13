# A refused `--from-archive` launch marked the archive as failed, and took it over

**Found by** the tester of the operator's tools, a model. The original job could never write there again.

**Cause.** The new job had no earlier outcome, so the refusal failed it, and its last copy had a higher epoch.

**Fix.** A launch writes no archive until it is [accepted](../accepted-launches.md). An imported job also waits for its first own checkpoint, its stop
or its end.

**Test.** `tests/cluster/tools/test_refusals.py`, the cases with `--from-archive`.

**Cost.** An imported job's `--archive` gets its first copy after the first commit.
