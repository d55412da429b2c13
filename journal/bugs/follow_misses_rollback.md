# `output --follow` missed a rollback

**Found by** the tester of known cluster faults, a model. The job had passed the reader's step again.

**Cause.** Only a lower step counted as a rollback.

**Fix.** Each new record is checked against the [history](output_mixes_histories.md) that has been printed.

**Test.** `tests/unit/reader/test_changed_source.py`: `test_follow_ends_at_another_history_that_is_past_its_step`. The script
holds.

**Cost.** None.
