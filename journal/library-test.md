# Combinations of the worker library's features

A tester, a model, ran small jobs on real processes, and compared each with its run without a stop, kill or resize.

| Test | Result |
|---|---|
| All 41 [ordinary programs](experiments/ordinary_programs/README.md) at 0a33a19a, three of them with a paused machine | 40 were exact. `merge_adapters` showed [a bug](bugs/garbage_holds_hook_handle.md). |
| 23 static DDP graphs with hooks and several buckets, two resumes on 2 ranks: views, `no_sync`, unused parameters, mixed dtypes, PowerSGD, `torch.compile` | Exact. One model had non-finite sums, so its comparison shows little. |
| Resizes after steps had added, swapped or tied layers | Three wrong results, now refused: dropped submodules, copied attributes, and lost ties |
| 26 changes of one model's layers, and 22 of two models that share layers, with two resumes | Exact, except for an added layer with a builtin function, which is fixed |
| 10 packed inputs, with empty streams, mixes and packed evaluations, through 2, 3, 1 and 2 workers | Exact |
| 4 tar datasets in runs of 0.5.0, also opened at module level | They resumed and passed the replay check. |
| 4 Trainer jobs with streamed evaluations, and one with `gather_for_metrics` | Exact |
| 7 jobs whose steps write files and read shards, with two kills | Exact, except for two that rewrite a tar file with other times, a known issue |
| 22 ways to iterate over the steps | None gave a wrong result. |
| Imports in steps and child processes | A child's `import setuptools` refused every resume, now fixed |

## Leads

- A resume fails after a step has added a peft adapter, or a copy of a `transformers` block that has output hooks. An added Llama layer fails the snapshot, as in 0.5.0.
