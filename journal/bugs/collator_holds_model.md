# A collator that held the model could not resume with loader processes

**Found by** the PyTorch tester, a model. The resume named `collate_fn.model`, although no batch differed.

**Cause.** A loader process digests its forked copy of the weights, which dates from the epoch's start in the first
process and from the checkpoint in the next.

**Fix.** `DataCollatorForSeq2Seq` calls one method of its model. In every model of `transformers` 5.24 and 5.27, that method
reads only `config`. So that collator's reference to such a model is compared by the configured token ids. A subclass of
either, and any other reference to the model, are compared as before.

The job's own collator or dataset that reaches a module or a parameter of `state` is named when the loader is opened, from input
rules 3 on. The message offers `num_workers=0`, or the line that lists the variable. Leaving all of the state's
modules out gave a wrong result if the collator used the weights
([collator_uses_restored_model](collator_uses_restored_model.md)), and was undone. A general fix must show that no loader
process reads the weights, also in later batches.

**Test.** `test_seq2seq_collator_in_loader_processes_may_hold_the_model` in `tests/cluster/pytorch/test_loader_collators.py`.
`test_collator_that_holds_the_model_is_named_at_the_launch` is there too.

**Cost.** One more pass over the variables of a loader that has processes and reaches the state. A frozen module in `state`,
which resumed exactly, must be listed too.
