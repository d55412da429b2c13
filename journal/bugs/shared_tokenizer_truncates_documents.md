# A step that called the loader's tokenizer truncated training documents

**Found by** the tester of datasets and output, a model. An evaluation called the tokenizer of a `PackedDataset` with
`truncation=True`. Without a fault, the job applied 9,982,996 of 10,000,000 tokens and exited 0. Release 0.3.0 loses tokens
too, but its warning about the tokenizer went away with [another fix](tokenizer_used_by_loop.md).

**Cause.** A fast tokenizer of `transformers` stores the options of a call in its backend, and then encodes. The prefetch
thread could encode with the options of a step, and the reverse.

**Fix.** A loader with user code puts one lock around these calls (`data/tokenizer_lock.py`). A fork waits for it.

**Not covered.** A step that assigns an option itself, such as `padding_side`, changes a variable that the transform reads.

**Test.** `test_step_does_not_change_the_options_of_a_prefetched_call`. The tester's script passes.

**Cost.** A process encodes in one thread at a time, even with several tokenizers. The lock names two private methods.
