# `export` and `archive` mixed two jobs

**Found by** the archive tester, a model. Their source archive was overwritten by another job's of the same step.

**Cause.** A checkpoint was identified by its step and generation.

**Fix.** Each part and segment is read only from a record of the same [history](output_mixes_histories.md), and a checkpoint
is identified by its commit time.

**Test.** `tests/unit/reader/test_changed_source.py`: `test_output_and_parts_never_come_from_another_history`. The script
holds.

**Cost.** None.
