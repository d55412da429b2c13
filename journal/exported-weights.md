# Exported weights for `from_pretrained`

**Problem.** `export --weights` wrote the `state_dict` and the model's `config`. `save_pretrained` does more: it
updates `dtype` and `architectures`, writes `generation_config.json`, and for PEFT selects and renames the
adapter's tensors. So end tokens `[2, 36]` became 2, a model converted with `.float()` loaded as bfloat16, and a
PEFT model loaded with newly initialized weights.

| Option | Result |
|---|---|
| Rebuild the model in the command and call `save_pretrained` | Needs the job's classes and libraries on the reader, and runs code that a checkpoint names |
| Call `save_pretrained` at each snapshot | Writes the weights again, changes `config`, calls collectives for DTensors, and PEFT asks the model hub |
| Rename PEFT's keys ourselves | Each method has its own rules |
| **Chosen:** a snapshot records the small files, and the source of each adapter tensor | PEFT's own function gives the sources when it gets each key in place of its tensor |

For a Llama of 32 layers, the record took 0.7 ms. With LoRA on all linear layers it took 440 to 530 ms at each
snapshot, for the wrapper and its inner model together. Now only the outer model has a record, and its sources are
computed once in a process.

The tests compare with `save_pretrained` on Llama, GPT-2, Mixtral, T5 and BERT, and on eight PEFT setups. The
differences:

- Tied weights appear under each name, and Mixtral's experts keep their in-memory names. Both load to the same bits.
- PEFT saves the embeddings if the hub's vocabulary size differs. We compare with the local copy of the base
  model, and include them if there is none.
- PEFT drops unfrozen parameters of the base model, although it loads them. We include them.
- Prompt learning is refused: PEFT saves the output of a forward pass, which a snapshot must not run.

Checkpoints of 0.2.0 have the weights' dtype and the `generation_config` attribute, so they export correctly.
They lack a PEFT model's configuration, which is refused.
