# Compressed shards, mixing and packing

Figures are from `experiments/dataset_formats.py` on a loaded machine. Current ones are in
`earlier-measurements.md`. Each design had to keep three properties: every record once, a seek that does not
grow with the step, and verified bytes.

## Files that cannot seek

| Option | Result |
|---|---|
| Shuffle blocks globally | Not built: half a shard is decompressed for each 256 KiB |
| One shard is one block | Not built: a window would hold four decompressed shards |
| Decompress to a local disk | Not built: with a global shuffle, each machine stores the whole corpus |
| gzip seek points | Not built: 32 KiB for each point, and no equivalent for one zstd frame |
| Permute shards, and shuffle windows of consecutive blocks | Chosen: 0.9-1.4 times a plain loop on 1 GB. A 5 GB shard is read in 125 MiB |

A seek costs up to one shard: about 160 ms against 50 ms at the first step, with 65 MB shards. A rank's
batch comes from one or two shards. Digests cover the decompressed bytes.

The new formats form windows from each rank's own blocks, so that ranks do not decode one window each.

Arrow misses the target of 1.5: 2.5-4.0 for rows of 1 kB, about 2.5 us a row. The plain loop stays in the
CPU cache, and a shuffled `take` with pyarrow alone takes at least 1.6. Copying blocks into pyarrow's
pool avoided page faults (3.5-5.0 to 3.1-3.3). Converting a window to dicts first gave 3.1-3.8.

## Mixing

| Option | Result |
|---|---|
| Draw each record's dataset at random | Not built: a seek needs the counts of all earlier draws |
| The same sequence of datasets on all ranks | Not built: with batches of 4, a 1% dataset fills a quarter of every 25th step |
| Each rank repeats its own share | Not built: a record repeats before another rank has finished |
| One periodic table, with an offset for each rank | Chosen: counts at any position are one `searchsorted`, and shares follow from them |

A small mix on 4 ranks takes 4.7-4.9 times a plain loop (8 MB, 0.15 s). Its last batch is filled from
the next epoch, so each rank loads further windows for a few records.

## Packing

| Option | Result |
|---|---|
| Count all tokens first | Not built: it tokenizes the corpus twice, and no key identifies a tokenizer for a cache |
| Save the remaining tokens | Not built: the cursor grows with a document, and a changed tokenizer goes unnoticed |
| Save document position, token offset and digest | Chosen |

The step count is then unknown, so ranks gather their end and epoch in each step. I considered gathering
only at a lower bound of the remaining steps. Records without tokens break that bound, and
`batch.epoch` would differ between ranks, which deadlocks a job that evaluates when it changes.
