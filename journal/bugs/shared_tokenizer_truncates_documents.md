Status: closed by default. An explicit `prefetch` declares that nothing is shared.

# A step that called the loader's tokenizer truncated training documents

**Found by** the tester of datasets and output, a model. An evaluation called the tokenizer of a `PackedDataset` with
`truncation=True`. Without a fault, the job applied 9,982,996 of 10,000,000 tokens and exited 0. Release 0.3.0 loses tokens
too, but its warning about the tokenizer went away with [another fix](tokenizer_used_by_loop.md).

**Cause.** A fast tokenizer of `transformers` stores the options of a call in its backend, and then encodes. The prefetch
thread could encode with the options of a step, and the reverse.

**First fix.** A loader with user code puts one lock around these calls (`data/tokenizer_lock.py`). A fork waits for it.

**It did not cover.** A step that assigns an option itself, such as `padding_side`, changes a variable that the transform reads.

**Its cost.** A process encodes in one thread at a time, even with several tokenizers. The lock names two private methods.

**Fix.** User code runs in the step's thread by default; [the decision](../user-code-thread.md) has the cost.

**Test.** `test_padding_side_of_an_evaluation_does_not_reach_a_batch`, and for the lock,
`test_step_does_not_change_the_options_of_a_prefetched_call`.
