# A failure after the loop's first write to a mapped file ended the job

- **Found by** the tester of the input fixes, a model.
- **Symptom.** A `TorchLoader` took the job's own labels for changed data.
- **Cause.** A file keeps a write that follows the checkpoint.
- **Fix.** Mapped arrays are compared only at a new launch.
- **Test.** `test_recovery_accepts_a_mapped_file_that_a_later_step_has_written` in
  `tests/cluster/pytorch/test_loader_records.py`. The script holds.
- **Cost.** A recovery accepts another program's change, as in 0.3.0. A new launch after such a write needs
  `--allow-change dataset`.
