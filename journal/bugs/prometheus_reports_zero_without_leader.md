# Without a leader, `metrics` reported step 0

**Found by** the tester of the operator's tools, a model. After the loss of the quorum, the steps, the generation and the dead machines were 0.

**Cause.** The gauges were taken from a standby's status, which has no progress.

**Fix.** Such a status gives only `stepmark_up` and `stepmark_state`. Waiting for a leader would outlast a scrape's timeout, and hide the state
`waiting`.

**Test.** `tests/unit/tools/test_metric_files.py`.

**Cost.** None.
