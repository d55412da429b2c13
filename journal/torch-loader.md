# Resuming another library's loader

This describes version 0.2.0. [never-guess-torch.md](never-guess-torch.md) has the later changes.

## Problem

`TorchLoader` trusted `state_dict`. A Hugging Face stream with a shuffle buffer lost 27 of 400 records
in one stop, with exit code 0. The loaders in `tests/cluster/pytorch/loader_kinds.py` were written to
probe this. Of 126 resumes (21 loaders, 0 or 2 processes, 3 steps), version 0.1.0 got 45 wrong or raised.

Causes found in the libraries' source:

- torchdata reads a stream without `state_dict` again, and counts those batches a second time.
- It clears `fetcher.ended` in each process, so an exhausted process restarts.
- `datasets` does not save its shuffle buffer.
- WebDataset's `detshuffle` counts epochs in an attribute, so an epoch depends on the earlier ones.

## Options

| Option | Result |
|---|---|
| Always read from step 0 | Exact by construction, but a resume costs all reading so far. Kept as the last resort |
| Read ahead, and store digests of the next batches | Not built. A loop may set a dataset's attribute for the next batch, and reading ahead would change its result |
| Store a `state_dict` from *before* the checkpoint, with digests of the batches since | Chosen. The same evidence with no read-ahead. Two batches per process cover every process |
| Batch digests as the only evidence | Misses a generator that first matters in the next shard or epoch, a record that waits in a rare bucket, and a local loop counter |
| Also compare the loader's changed variables: attributes, closures, globals and generator frames | Chosen. A false difference costs time only. It also replaces the separate detection of global draws |
| Undo a failed seek with `deepcopy` | Not built. It misses closures, globals and open files |
| Try each hint in a forked process | Chosen. The worker's objects stay new. A hint's batches are read twice, so a hint must skip at least as many |

Hugging Face streams stop updating unused parts of their `_state_dict` attribute after a seek. That
made correct seeks fail the comparison, so the attribute is skipped. A timer in a dataset never
repeats: it costs one reading from step 0, and the cursor then lists it as ignored.

## Mistakes

- Drawing an epoch's keys advanced the job's generators, which 0.1.0 does not do. Every test passed,
  because each compared the new code with itself. Comparing with the release showed it in all 42
  configurations. A test now holds values from the release.
- A sampler that broadcasts its seed hung the job when the forked process called the collective. That
  is now an error, and the hint is then verified in the worker. So is one whose trial is silent for 20 s.
- A collate function that counts records in `state` would count them again in a resume. If the restore
  changes a variable that the loader can reach, reading from step 0 must reproduce the variables too.

## Endless streams

An endless stream cannot be told from a long one. A loader with a length is finite. One without is
read for 256 further batches, once in a job. A time limit would decide more cases, but would make the
next epoch depend on the machine's speed. A finite stream with more surplus is cut with a warning.

## Measurements

`journal/experiments/loader_resume.py`, three runs of each version in turn, on 32 cores with a load
average of 40 to 65. Batches have 32 trivial records, and the resume is at step 1,002.

| Loader | Processes | Batch in 0.1.0 (ms) | Now | Resume in 0.1.0 (ms) | Now |
|---|---|---|---|---|---|
| Tensors | 0 | 0.09-0.14 | 0.56-0.74 | 5 | 98-114 |
| | 2 | 2.0-2.4 | 2.6-2.8 | 93-139 | 291-607 |
| Hugging Face stream | 0 | 0.9-1.4 | 1.2-2.7 | 2-5 | 98-213 |
| | 2 | 3.3-4.2 | 4.1-7.7 | 76-95 | 330-651 |
| Stream without `state_dict` | 0 | 0.7-1.1 | 0.9 | 175-209 | 814-1,386 |
| | 2 | 3.0-3.3 | 3.1-4.5 | 2,410-2,906 | 2,741-3,507 |
| Shuffled Hugging Face stream | 0 | 1.2-1.6 | 1.8-2.2 | 11-25, losing the buffer | 1,875-2,784 |
| | 2 | 3.5-4.9 | 4.8-7.8 | 127-142, losing the buffer | 4,788-9,655 |

The first four rows seek, and the others read the epoch again. After the first epoch that takes twice
as long, because of the trial.

A batch digest takes 0.11 ms for 256 JSON records that take 0.51 ms to parse, 0.18 ms for the same
records in an Arrow table, and 0.67 ms for a tensor of 19 MB (best of nine). The encoder of collectives
could not serve: it walks values in Python, and must refuse what it cannot decode.

## What remains

- Cursors of 0.1.0 have no digests. Of the same 126 resumes from them, 6 are still wrong: a map-style
  dataset with an unsaved generator, and a stream that saves the global generator, after epoch 0.
- If the loop changes a dataset or collator outside `state`, reading again gives other batches. The
  resume is refused, and the message lists the loader's changed variables.
- State inside C objects, such as the count of `itertools.islice`, is seen only through the batches.
- A sampler with an unsaved generator causes all epochs' records to be read again. Running the sampler
  alone would suffice.
