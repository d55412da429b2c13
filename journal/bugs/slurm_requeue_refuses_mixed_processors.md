# A job on mixed processors failed at its requeue

**Found by** the operations tester, a model. The requeue, which drops `--allow-change`, was refused.

**Cause.** The record did not keep the permission.

**Fix.** The `arithmetic` fingerprint becomes `mixed`, which checkpoints and archives keep like any other value, so no
separate field is needed.

**Test.** `tests/simulation/test_launch_requirement_scenarios.py`:
`test_job_on_mixed_processors_resumes_without_the_option`. The script needs [another setup](../listed-scripts.md) now, and then holds.

**Cost.** None.
