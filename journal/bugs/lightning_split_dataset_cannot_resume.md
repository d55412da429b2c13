# A split dataset with its own generator could never resume

- **Found by** the tester of the framework adapters, a model.
- **Symptom.** Every resume after the first validation was refused.
- **Cause.** Validation draws from the dataset that the training loader shares, and the loader's resume repeated only its own reads.
- **Fix.** That of [lightning_datamodule_dataset_attribute](lightning_datamodule_dataset_attribute.md): the cursor holds the changed
  attributes of the dataset.
- **Test.** `test_change_by_a_step_survives_resumes` in `tests/cluster/pytorch/test_loader_values.py`.
- **Cost.** See there.
