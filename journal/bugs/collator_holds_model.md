# A collator that held the model could not resume with loader processes

**Found by** the PyTorch tester, a model. The resume named `collate_fn.model`, although no batch differed.

**Cause.** A loader process digests its forked copy of the weights, which dates from the epoch's start in the first
process and from the checkpoint in the next.

**Fix.** The attributes that hold a module, optimizer or scheduler of the state are left out of the comparison.
Batches are still compared, and so are the state's other objects, which a dataset may read.

**Left.** A collator that reaches the model through a list, or reaches the whole state, is still refused.

**Test.** `test_collator_in_loader_processes_may_hold_the_model` in
`tests/cluster/pytorch/test_loader_collators.py`. The script holds.

**Cost.** None.
