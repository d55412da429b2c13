# A collator that held the model could not resume with loader processes

**Found by** the PyTorch tester, a model. The resume named `collate_fn.model`, although no batch differed.

**Cause.** A loader process digests its forked copy of the weights, which dates from the epoch's start in the first
process and from the checkpoint in the next.

**Fix.** `DataCollatorForSeq2Seq` calls one method of its model. In every model of `transformers` 5.24 and 5.27, that method
reads only `config`. So that collator's reference to such a model is compared by the configured token ids. A subclass of
either, and any other reference to the model, are compared as before.

**Left.** The job's own collator that holds a model is still refused until the model is listed. Leaving all of the state's
modules out gave a wrong result if the collator used the weights
([collator_uses_restored_model](collator_uses_restored_model.md)), and was undone. A general fix must show that no loader
process reads the weights, also in later batches.

**Test.** `test_seq2seq_collator_in_loader_processes_may_hold_the_model` in `tests/cluster/pytorch/test_loader_collators.py`.
`test_collator_in_loader_processes_may_hold_the_model` there is expected to fail. The script holds.

**Cost.** None.
