# Checks in the PyTorch integration that passed when they could not tell

## Problem

`TorchLoader` of 0.2.0 compared a loader's variables with a walker of its own, which stopped at fixed sizes. Where
its evidence ran out, it resumed anyway. Twenty cases of the new tests were run against 0.2.0, and 19 failed there.
Among them are a dataset with 17 generators, `self.offsets[99] += 1`, a shuffle buffer in a stream that reads `state`,
and a slow finite stream that counted as endless.

The loader's objects are also exempt from the check of the loop's variables. A change that the loop makes to them
must therefore be found here.

## Removed

| Limit, timeout or fallback | Now |
|---|---|
| 1,000 variables, 16 children, 64 elements, an array's first column, a set's length | The generic digest |
| Objects of the standard library were opaque, and an exception skipped a value | The generic digest. An input file counts by its offset |
| New keys in a map-style dataset's dicts were taken for a cache | Compared, unless declared in `process_local` |
| Of a generator's locals, only buffers, iterators and integers that had changed counted | All count, and so do the iterators of its `for` statements |
| An iterator that hides its position, such as `islice` or `cycle`, was equal to any other | It rules out a seek |
| Only variables that the *saved* process had changed were compared | Also those that the seek changes |
| Reading from step 0 accepted any variables, and `ignored_paths` kept them ignored | Refused by name |
| A loader that reaches `state` accepted its last `state_dict`, with one reference batch or none | Its variables must be equal, and reading must leave `state` unchanged |
| The loader's `torch.Generator` was not compared, although the loop may draw from it | Its state is in the cursor |
| A stream counted as endless after 256 batches and 5 s plus a tenth of the epoch | `endless=True`, or a `DataError` |
| A failed `deepcopy` of an epoch's last batch was ignored | A `DataError` if the batch then changes |
| A cursor of 0.1.0 was used for a seek unchecked | See below |
| A batch digest had the name of an unknown type, also after an exception | The generic digest. An object that exposes no data is named in the log |
| A batch digest was 0 below depth 64 and at a cycle | The generic digest |

## Kept

| Limit, timeout or fallback | Why no unchecked value passes |
|---|---|
| A trial that is silent for 20 s, or that calls a collective, has no result | The attempt runs in the worker with the same comparisons. A trial that crashes or raises has failed |
| `_detach_descriptors` ignores `OSError` | The worker compares again after each trial, file offsets included |
| A hint must skip at least as many batches as it reads | It only selects an earlier start |
| A loader process digests its variables at intervals that depend on time | The seek starts before the last report, and every batch since is compared. Only the resume's duration varies |
| From the start of an epoch, the iterator's locals and the processes' variables are not compared | Every call has been repeated, and the loop cannot reach them. They are compared if the loader reaches changed `state` |
| Batches that drew from the job's global generators are compared only at the first steps after a position | The variables that they changed are compared |
| Instances beyond the second level are not split into variables | They are digested whole. It affects only names |
| `SEEK_VARIABLES` omits 17 names in `datasets` and one in `pandas` | They hold start offsets, keys or caches. An unlisted name costs time only |
| Clock readings and process ids are equal | They are outside the contract, as for the loop's variables |
| `get_length` takes `TypeError` for a missing length | `max_batches` is then required, and the end is checked by reading |
| `--allow-change dataset` and `--no-replay-check` end with an unverified attempt | The user has asked for it, exact attempts come first, and the log says so |
| msgspec's exceptions and depth 64 in a batch digest | They select a slower path that covers the same value |
| Object collectives and DDP's bucket indexes have no checksum; the checksum ignores order | They hold addresses or differ by design. The state and output that depend on them are compared |
| `Work.wait` ignores its timeout; a collective's exception becomes a message | The coordinator ends a stalled generation; `wait` raises the message |
| `is_small` in `broadcast` | It selects between two paths with one result |

## What is still not seen

- A change that the loop undoes before the next snapshot, or makes inside a C object or a file. Only batches show it.
- Data that neither process has changed is compared only through the batches that are read again. Comparing it would
  refuse every dataset that holds a temporary path.
- Batch digests omit the order of a dict's keys, and the metadata of a library's own types, such as an image's `info`.
  A DataFrame's index and the extra attributes of a dataclass or a subclass get the generic digest, in a second pass.
  Using that digest for the whole batch would have made it depend on which records share an object.

## Options

| Question | Options and result |
|---|---|
| When to digest a loader process | At each batch, as before: 3 s per batch for 1e6 records. On request at a snapshot: not built, because the process has read ahead by a number of batches that depends on timing. Chosen: at its first batch, and then for at most 2% of its time |
| Constant locals such as `start_index` | Excusing them made `while self.index - start_index < 40` read too many records. They are compared. A harmless one costs a reading of the epoch, and the log names it |
| Objects of `state` that the loader reaches | Comparing them by value refused a correct job: a restored Adam has its `param_groups` keys in another order. They count by identity, and by value only within one process |
| A timer in a dataset, or a label that the loop wrote? | Telling them apart needs a digest before and after every batch. Both are refused, and the user declares the timer |
| Endless streams | Any count or time is a guess, so the user says it. New jobs no longer discard 256 batches; a job that 0.2.0 began still does |

Comparing all locals first lost the seek for all 16 Hugging Face streams that were tried with loader processes, mostly
because of `starting_state_dict` and `shard_example_idx_start`. That is the reason for `SEEK_VARIABLES`. The first
version also refused a seeded `DataCollatorForLanguageModeling`, which stores a process id.

One program that was identical is now refused: a filter that records the prefixes it has seen in `state`. Only the
next batch had confirmed its seek. With the set outside `state` it is identical.

## Stored cursors

A cursor of a release cannot verify a seek, so its first resume reads the whole history again. Where earlier draws
from the global generators are unknown, a fork first reads with other draws, and the variables must be equal. A cursor
of 0.1.0 must reproduce its `state_dict`. One of 0.2.0 must reproduce its batches and its scalar attributes, and reading
must change each other variable that it lists. For unknown batch types, it holds only their names to compare.

Of 60 stored cursors, 58 resume exactly, 5 of them with a declaration, and 2 of 0.1.0 are refused. Version 0.1.0 stored
nothing about a change that the loop made outside `state`, so that cannot be found.

## Measurements

`journal/experiments/loader_resume.py large`, three runs of each version in turn, on 32 cores with a load average of
18 to 50. Each cell has 0.2.0 and then this version, in ms. Batches have 32 records.

| Dataset | Processes | Batch | Cursor of a snapshot | Resume |
|---|---|---|---|---|
| 33 MB tensor | 0 | 0.41-0.58; 0.33 | 0.5; 3.0-3.1 | 84-94; 86-102 |
| | 2 | 1.3-2.2; 1.4-2.4 | 0.8-1.0; 4.5-5.3 | 287-349; 571-656 |
| 1 GB tensor | 0 | 0.32-0.52; 0.32-0.58 | 0.4-0.5; 44-61 | 279-371; 459-564 |
| | 2 | 1.2-2.5; 2.7-3.8 | 0.7-0.9; 51-90 | 770-1,221; 1,890-2,867 |
| 1e6 dicts | 0 | 0.34-0.53; 0.45-0.50 | 0.5-0.7; 2,116-3,658 | 121-173; 6,158-7,862 |
| | 2 | 1.2-1.7; 1.3-1.5 | 0.7-0.8; 3,374-3,595 | 497-560; 8,251-9,002 |

`worker.steps` makes two more passes at its start, and each loader process makes one before its first batch of an epoch.
A variable that takes 0.1 s is named in the log, and costs nothing once it is declared. The digest of 256 records of an
unknown class takes 12.6 ms instead of 1.7 ms. The same records as dicts take 0.06 ms, as before.
