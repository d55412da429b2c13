# `TorchLoader` filled an epoch with steps without records

- **Symptom.** `max_batches=5` on a stream of 3 batches gave 5 steps. The manual's gradient sum divided by a record count of 0,
  and the job ended with NaN weights and exit code 0. A sampler whose later epochs are shorter than its first did the same.
- **Cause.** Every epoch had the steps of the largest upper bound.
- **Fix.** From input rules 3, the ranks exchange a lower bound of their batch counts after a read (`epoch_length.py`), and the
  epoch ends when none has a batch. The cursor's `epoch_ends` lets a resume repeat those reads without a collective, which its
  forked trial could not call. The job's end is found after the last boundary, where a snapshot may already wait for a reference
  step. That snapshot gets an empty reference, and is the last checkpoint if it commits.
- **Options.** Reading one batch ahead needs no change in the worker, but changes the batches of a dataset that reads the state, and
  puts a read's effects into the earlier snapshot. A `DataError` for a short epoch makes the user guess the exact count, which a
  filtered stream changes in each epoch. Neither was built.
- **Test.** `tests/cluster/pytorch/test_short_epochs.py`.
- **Cost.** One `all_gather` of a few bytes in each epoch with PyTorch's samplers, and in each step with a stream or the job's own
  sampler. Not timed.
