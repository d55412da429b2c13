# A refused launch turned an interrupted job into a failed one

**Found by** the tester of the operator's tools, a model. After a kill and a resume with the wrong `--workers`, the directory and the archive said
`failed`.

**Cause.** A refusal put back the previous outcome, and an interrupted job has none.

**Fix.** Such a job has the outcome `is_interrupted` until a launch is [accepted](../accepted-launches.md).

**Test.** `tests/cluster/tools/test_refusals.py`, the cases of the directory `interrupted`.

**Cost.** None.
