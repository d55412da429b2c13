# With `logger=False`, `trainer.log_dir` was `None`

- **Found by** the tester of the framework adapters, a model.
- **Symptom.** The job failed after its training, when it wrote its model.
- **Cause.** Lightning takes the directory from the first logger, which was the adapter's and had none.
- **Fix.** That of [lightning_direct_log_metrics](lightning_direct_log_metrics.md): the adapter's logger has `default_root_dir`.
- **Test.** `test_interrupted_job_leaves_the_files_of_another_job_unchanged` in `tests/cluster/pytorch/test_lightning.py`.
- **Cost.** None.
