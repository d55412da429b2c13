# Longer records in the same shards were refused within an epoch

- **Found by** the data tester, a model.
- **Symptom.** With `--allow-change dataset`, `the record order has changed within epoch 0`.
- **Cause.** The window size follows from the blocks' bytes, and the cursor did not keep it.
- **Fix.** The cursor has each dataset's `window_blocks`. A resume uses them if that gives the saved order, unless the
  changed input begins with an epoch. A checkpoint of 0.3.0 lacks them, and is still refused.
- **Test.** `test_longer_records_in_the_same_blocks_continue_the_epoch` in `tests/unit/data/test_changed_input.py`. The
  script holds.
- **Cost.** The job keeps its window's block count, so its memory grows with the records.
