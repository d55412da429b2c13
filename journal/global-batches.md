# The same batches with any number of workers

## The problem

With `batch_size`, each rank reads its own range of the epoch's order. A job with 3 workers that followed one with 4 skipped 240 of 960
records and repeated 240. A resize needs an order without the worker count W in it, at the same speed and in bounded memory.

Those three conflict. If W ranks read distinct blocks, a step has records from at least W blocks, and one worker must hold all of them to give
the same step. So an order with G blocks in use costs one worker G blocks of memory, and W > G workers read each block W / G times.
No choice avoids both, unless ranks send each other records.

## Options for the order

| Option | Result |
|---|---|
| Each stream is a rank of today's loader | Not built. One worker with 256 streams holds 256 windows of 16 MiB, and makes 256 calls per batch (computed). |
| Step t is a slice of one global permutation | Not built. Every rank decodes every block. |
| Ranks decode whole blocks and exchange records | Not built. It needs collectives in the prefetch thread. |
| The default depends on the first launch's W | Rejected. Two new jobs with different W would have different batches. |
| Sort each batch by dataset, so that a rank reads few datasets of a mix | Rejected. A rank's batch is not mixed, and packing would distort the weights. |
| One global window, cut into a consecutive piece for each stream | Chosen for ordinary blocks. A rank reads G / W blocks and one edge block, with one call per batch. |
| The same in each of several *lanes* | Chosen for large blocks, where the edge block is 25% at 4 ranks (computed), and for compressed files, which all ranks of a lane decompress. |

[input-order.md](../docs/internals/input-order.md) defines the result. Only a packed stream has a cursor of its own, so a resize slices a list.
A stream's share is `floor((s + 1) N / S) - floor(s N / S)`. With the remainder given to the first streams, the last batch of an epoch would
have left the later ranks empty.

The default `stream_count` is the least common multiple of the batch size's divisors up to 1,024. Streams cost little, because the order is computed
for all of a rank's streams and up to 32,768 records at once. Packing is the exception: each stream has its own buffer and its own last sequence.

## Speed

Measured with `experiments/global_batch_reads.py`: CPU time per record with a global batch of 256, divided by that with `batch_size`. It is the
ratio of the medians of three alternating runs, from the page cache, on a 32-core machine with a load of about 80. Runs of one case differ by up to 40%.
The files are ten skewed shards of 384 MB in all, one of them empty.
The figure in brackets is the ratio of the bytes that the two orders need from the files, where it is above 1.05.

| Input | 1 rank | 4 ranks | 32 ranks |
|---|---|---|---|
| JSONL, 0.8 KB | 1.09 | 1.00 | 1.07 |
| A mix of three | 1.28 | 0.78 | 0.45 |
| Parquet, row groups of 0.8 MB | 1.06 | 0.85 | 1.01 |
| Parquet, row groups of 32 MB | 1.25 | 0.96 | 0.97 |
| Binary, 4 KiB | 0.93 | 1.00 | 0.92 |
| Binary, 64 bytes | 1.05 | 0.78 | 0.59 |
| Tar, 20 KB | 1.01 | 1.20 | 1.33 (1.15) |
| JSONL with gzip | 1.31 (1.44) | 1.02 | 1.46 (1.75) |
| The same in 640 files | 1.76 (1.08) | 1.58 (1.07) | 0.99 |
| Generated | 1.09 | 0.93 | 1.02 |
| Packed, with a tokenizer that only lists the bytes | 1.16 | 1.14 | 0.89 |
| A wrapper of JSONL | 0.96 | 0.79 | 0.94 |
| A wrapper of JSONL with gzip | 1.01 | 1.30 (2.63) | 2.36 (12.68) |

The target was 1.10 everywhere, and 12 of these 39 cases miss it:

- A compressed lane starts in the middle of a file, and ten files are few for 8 lanes. Ranks beyond the lanes decompress the same bytes. A wrapper has one lane.
  These cases take less than their bytes suggest, and only another record order could improve them.
- A rank of 32 reads an edge block for every 7 of its own, and decoding a tar block is expensive.
- One rank holds windows that are two to four times as large, so more of its accesses miss the cache. With 640 compressed files it also has 40 lanes.
- A packed batch of 256 streams updates 256 cursors, which matters only beside a tokenizer that does nothing.
- At 512 ranks and G = 256, ranks read about three times the dataset's bytes (computed). A dataset of 2^19 blocks has G = 512, and large blocks then get a lane for each rank.

Changes, each measured alone:

| Change | Before | After |
|---|---|---|
| G of 256 and 64 MiB instead of 512 and 128 MiB; binary, 4 KiB, 4 ranks | 1.46 | 1.33 |
| Arrays are read ahead by 128 KiB instead of 1 MiB, which saves a copy; the same case | 1.33 | 1.16 |
| A wrapper gets 64 blocks, since its inner dataset has a cost per block and batch; 1 rank | 1.73 | 1.00 |
| The same, with gzip and 32 ranks | 1.92 | 2.35 |
| An array window of 32 MiB or more reuses the last one's memory; binary, 4 KiB, 1 rank (later, on 3 busy cores) | 1.30 | 1.04 |
| Parquet blocks are joined in a NumPy array, which gets huge pages: 3,400 page faults instead of 98,000; 1 rank | 1.49 | 0.87 to 1.06 |
| A batch within one window of a larger plan is not sorted by window; binary, 4 KiB, 4 ranks | 1.13 to 1.19 | 1.00 |
| A read has 128 records for each lane or large row group, instead of 64 for each lane; Parquet, 32 MB, 1 rank | 1.20 to 1.27 | No gain beyond the noise |

The reuse keeps at most one freed window for each process. These were measured on a machine with a load of 50 to 160, where identical work varied by 40%.

## Memory

A mix of 100 files of 32 MiB held a window of 16 MiB for each. Peak resident size over one epoch, measured once:

| Loader | Peak | CPU time |
|---|---|---|
| `batch_size`, before | 1,658 MiB | 17.6 s |
| `batch_size`, with 256 MiB shared between the windows | 309 MiB | 15.2 s |
| `global_batch_size` | 220 MiB | 16.9 s |
| The same with `max_window_bytes` of 32 MiB | 164 MiB | 35.7 s |

Smaller windows change the order, so they are version 4 of the input rules. They cannot go below one block, and 100 row groups of 32 MiB are still 3.2 GiB.
So a window that does not fit keeps only each stream's next records, and reads its blocks again. An LRU cache would miss on every batch, because
a batch touches all windows in turn. Spilling to disk would read each block once, but adds a disk that can fill up, and was not built.
A stored job's mix gets no default limit, since its windows of 64 blocks would be read about 13 times (computed).

## The start of a large mix

`find_end` bisected once for each dataset, and each probe walked that dataset's chain of up to 444 accumulators. Now the mix's end is one bisection, whose
probe counts all datasets in one walk. The datasets' own epochs are found by interpolation, all in the same arrays. CPU time until the first batch of 444 datasets:

| Loader | Before | After |
|---|---|---|
| `batch_size`, 1 or 8 ranks | 63 to 75 s on this loaded machine | 0.8 to 1.1 s, with the same ids |
| `batch_size`, 512 ranks | Not measured | 1.2 s |
| 256 streams | | 0.9 s |
| 1,024 streams | | 1.8 to 2.0 s |

Under `stepmark run`, with lognormal sizes and weights, one rank took 0.6 s with `batch_size`, 0.9 s with 240 streams and 2.0 s with 1,024.

The first version planned 32,768 records at once whatever the windows, and took 5.7 s at 512 ranks, where that is 16,000 windows. A plan now covers about one window.

## Where each record went

`records` and `audit` need the blocks' sizes, which only a disposable index had.

| Option | Result |
|---|---|
| Log the ids of each step | Rejected: 72 GB for 9e9 records |
| Open the dataset again | Rejected: it needs the files, the job's code, and a scan of a version that may be gone |
| A new file beside the manifests | Not built: rollbacks, archives and repairs would each have to handle it |
| In rank 0's cursor | Chosen: 0.2 MB for 9e9 generated records, and it follows every rollback and archive |

The sizes of JSONL blocks vary more, so 2^19 of them may take about 1 MB (projected). The cursor gets an entry only when a launch changes the input or W.
A recovery adds none, and `audit` notices a wrong one because the position no longer follows from the step.
A packed document's step depends on every earlier token of its stream, so only the retained checkpoints bound it.

On the archive of a resized job with 9e9 records in 20,000 skewed shards and 4,080 streams, on a loaded machine, `records --id` took 1.0 s, `audit --all-ranks` 0.8 s
and `records --step` 2.8 s. The last took 6.6 s while each stream computed its lane's windows again.

| 9e9 generated records in 20,000 shards, 512 ranks, batches of 4,096 | Cursor | `--step` | `--id` | `audit` |
|---|---|---|---|---|
| `global_batch_size` | 0.2 MB | 1.6 s | 0.2 s | 0.02 s |
| `batch_size` | 0.2 MB | 3.4 s with 8 threads | 0.1 s | 0.02 s |
| A mix of 10 datasets | 0.25 MB | 8 to 9 s | 0.2 s | 0.2 s |

These were measured once with `experiments/input_history_times.py` on a busy 32-core machine. They omit the time to read rank 0's part.

## What failed

Twelve ranks in threads raised `SystemError: AST constructor recursion depth mismatch` in Python 3.11.7, because each window of an array dataset parsed its
record type with `ast.literal_eval`. The result is now cached.
