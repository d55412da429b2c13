# Repeated logic, options and names

**Problem.** A review of 0.2.0 listed logic that exists twice, options that serve only experiments, hand-written
retry loops and vague names. Stored bytes and digests must not change.

## Value encoders

| Encoder | Accepts | Stored as |
|---|---|---|
| `state/codec/` | Objects with aliases, strides and cycles | Snapshots |
| `exchange/values.py` | Plain trees. Strides and aliases do not count. | Digests of collectives |
| `data/digests.py` | Every value. It is never decoded. | Digests of batches |

One encoder for all three would change two kinds of stored digests. A resume compares its first step with them, so
both old encoders would stay as migrations, and no code would go. We kept the three formats and moved their common
rules to `encoding.py`: text with surrogates, the padding of a long double, an array's bytes, and the test for a
library's type without importing it.

The global generators are read in one function, `get_global_state`, for snapshots and for the detection of draws.
`state/sources.py` already was the only rule for installed code.

## Retries

tenacity retries remote calls, the binding of ports and the status of a restarting job. The other loops stay:

| Loop | Reason |
|---|---|
| A worker's connection to a peer | Importing tenacity took 7 to 10 ms in each worker (three runs on a busy machine) |
| `Job.read`, an archive's newest record | They repeat at once with a newer record |
| Coordinator links, accept loops, repeated commands | They also repeat after a success |

## Options

The hidden `--trace-state` had no user and is gone. Every other option of `run` and `node` is a documented choice
of memory, speed or safety. `--bare-loop`, `--near-end` and `--control-plane-sleep` belong to `stepmark bench`, whose
purpose is to measure, and 0.2.0 documents them. They stay, below its first ten options.

## Tests

`capture_state` and `restore_state` were a second entry to the serializer that only tests and experiments used.
The first marked every attribute as changed, which no worker does. Tests now use `LoopState`, as a worker does.

## Names

Internal methods have a verb and a noun, such as `HolderConfirmation.confirm_objects` for `advance`. Names of Python
protocols and of libraries' interfaces stay, as do the public API and stored values such as the cause `unfit`.
To run an experiment against 0.2.0, take its script from commit 74f505d, which has the earlier names.
