# A job could not resume if an evaluation shared the loader's generator or sampler

- **Found by** the tester of the clients, a model.
- **Symptom.** The first recovery ended the job: "the batch of step 8 has other records".
- **Cause.** A resume reads batches again without the loop's draws between them. An evaluation also reset the counter of
  `StatefulDistributedSampler`.
- **Fix.** From rules version 2, a pass has its own states of the generators, which are swapped in around each read, and
  the loop gets another stream. Recording the loop's draws was rejected, because they may occur in every step. The
  sampler's counter is put back in the same way, for all jobs.
- **Test.** `tests/cluster/pytorch/test_loader_epochs.py::test_evaluation_may_share_the_generator_of_the_sampler`. The
  script passes, also with `--training-loader`.
- **Cost.** Two swaps of each generator's 5 KB state for each batch; not measured. Such a job of version 1 is still
  refused.
