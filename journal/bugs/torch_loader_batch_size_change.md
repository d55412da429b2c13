# An allowed `batch_size` change made `TorchLoader` skip epochs

- **Found by** the PyTorch tester, a model.
- **Symptom.** After a change from 4 to 8 between two epochs, the last two of four epochs applied no record.
- **Cause.** The epoch was `step // epoch_steps` with the new length.
- **Fix.** The resume maps the saved epoch and index to the new sizes, and the cursor stores the resulting
  `step_offset`. Within an epoch it continues with the batch that holds the next record, which skips none and repeats
  less than one batch. A `batch_sampler` has no size that all ranks share, so it continues by count within the saved
  epoch.
- **Test.** `tests/cluster/pytorch/test_loader_epochs.py::test_changed_batch_size_applies_each_record_once` and
  `test_dataset_of_another_length_begins_the_next_epoch`. The script passes.
- **Cost.** None.
