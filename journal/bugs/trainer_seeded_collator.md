# A seeded masking collator prevented a resume after an evaluation

- **Found by** the field tester, a model.
- **Symptom.** Checkpoints committed, and the resume was refused.
- **Cause.** The Trainer's evaluation advances the collator's generator, and the loader's resume repeated only the training batches.
- **Fix.** That of [lightning_datamodule_dataset_attribute](lightning_datamodule_dataset_attribute.md): the cursor holds the changed
  attributes of the collator.
- **Test.** `test_change_by_a_step_survives_resumes` in `tests/cluster/pytorch/test_loader_values.py`.
- **Cost.** See there.
