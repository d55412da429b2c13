# The last fixes of resizes and of reading ahead

A tester, a model, resized small jobs from 2 workers to 1 on real processes, and compared each with a run on 1 worker.

| Test | Result |
|---|---|
| Checkpoints of 0.5.0: DDP and FSDP2 with tied weights, compiled, pruned and parametrized models, ZeRO without momentum, an LSTM, GPT-2 and a `LightningModule` | 9 of 9 were exact. |
| A step replaces a layer, with the optimizer in `state` or outside it, or replaces a target network | The first is [now refused](bugs/reshard_loses_rebound_parameters.md), the second was already, and the third is exact. |
| An optimizer of the rank's own parameters that precedes its model | A false refusal and [mixed-up parameters](bugs/partitioned_optimizer_names_parameters.md), both fixed |
| A step gives the optimizer other parameters, or only the model's attribute holds it | [Two](bugs/reshard_loses_optimizer_bindings.md) [wrong results](bugs/reshard_resets_inner_optimizer.md), now refused. A learning rate in that attribute is still reset. |
| 6 loops in threads, in pools or on one line, with a stop | None gave a wrong result, and none that 0.5.0 ran is refused. |
| A resize that merges ranks with different versions of an indirect library | Refused by name, as in 0.5.0. It finishes with `--allow-change dependencies`, also after a kill. |

## Leads

- The Trainer and Lightning's own loop were not run.
- By reading, any other key that precedes the model and holds the rank's own parameters, such as a list, gives them origins that depend on the rank.
