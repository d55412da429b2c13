# A rollback kept the newest checkpoint's fingerprints

**Found by** the operations tester, a model. After a rollback, the arguments that wrote the checkpoint were refused, and
the discarded ones accepted.

**Cause.** The record had one set of fingerprints.

**Fix.** Each manifest has its own, and `truncate_history` adopts them. For checkpoints of 0.3.0 they are unknown, so
the record's are used; the replay check now compares the repeated step in full unless a change was allowed.

**Test.** `tests/simulation/test_launch_requirement_scenarios.py`:
`test_rollback_restores_the_fingerprints_of_its_checkpoint`, and the rollback tests in `test_input_changes.py` and
`test_stored_input_changes.py`. The script holds.

**Cost.** A few hundred bytes for each manifest.
