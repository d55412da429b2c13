# The last fixes of the state, with two ranks and kills

A model that had not written these fixes ran small jobs on real processes, and compared each with an uninterrupted run.

| Test | Result |
|---|---|
| A `state_dict` with a collective, and a submodule that only one rank replaces or switches | [It blocked](bugs/changed_submodule_blocks_collective.md). After the fix, 3 jobs were exact after a stop and a kill, and so was one that 0.5.0 had stopped. |
| An object holds a layer that a step moves, ties, gives a hook or clears of hooks, with a stop and a kill | 4 of 4 were exact. |
| Resizes from 2 workers to 1: an LSTM with two kinds of weight normalization or with pruning, and DDP with bucket views | 4 of 4 were exact. |
| A resize of a module with constants of the rank beside its parameters | [Refused](bugs/reshard_refuses_rank_constant.md), unlike in 0.5.0 |
| A `while` loop on one line, with a stop and a kill | Exact. One that only collects the steps into a variable failed, because no checkpoint holds that variable. |
| A vendored library, stopped by 0.5.0 and by main, with a kill | Exact. Without its directory the resume was refused, and it was exact once that was back. |

## Leads

- No job was resized to more workers, and none used FSDP, the Trainer or Lightning.
- By reading, a restore calls each `state_dict` once more on a rank that has changed attributes, as in 0.5.0. A collective there may block if another rank has none.
