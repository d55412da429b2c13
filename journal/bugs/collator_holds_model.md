Status: open

# A collator that held the model could not resume with loader processes

**Found by** the PyTorch tester, a model. The resume named `collate_fn.model`, although no batch differed.

**Cause.** A loader process digests its forked copy of the weights, which dates from the epoch's start in the first
process and from the checkpoint in the next.

**Attempt.** Leaving the state's modules, optimizers and schedulers out of the comparison gave a wrong result if the
collator used the weights ([collator_uses_restored_model](collator_uses_restored_model.md)), and was undone. A fix
must show that no loader process reads the weights, also in later batches.

**Test.** `test_collator_in_loader_processes_may_hold_the_model` in
`tests/cluster/pytorch/test_loader_collators.py` is expected to fail.
