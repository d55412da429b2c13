# The shuffle and the shard index

Figures are measured with `experiments/loader_throughput.py` on a shared 32-core AMD EPYC virtual
machine, with files in the page cache, unless marked as projected. Ranges span three or four runs.
The results are in `earlier-measurements.md`.

## Problem

A restart must reach any step of 9e9 records in under 1 s and 100 MB. A stored permutation takes
72 GB, and a shuffle buffer is state that a checkpoint would have to save. Every byte read must also
be checked against what the job started with, without 512 workers each scanning the dataset.

## Order

| Option | Result |
|---|---|
| One global permutation of records | Not built: a batch of 256 needs 256 reads, and each would verify a whole block |
| Permute shards, then records within a shard | Not built: a batch comes from one shard, and the window is as large as the shard |
| Permute blocks globally, then records within a window of blocks | Chosen: the unit of verification is the unit of reading, and memory is bounded |

The two permutations have at most about 2^19 and 2^20 elements. I first planned a Feistel network,
because it needs no table. In NumPy it is the slower choice:

| Permutation of 2^20 elements | ns per record |
|---|---|
| Feistel, 6 rounds, evaluated per batch (no cycle walking, its best case) | 167-201 |
| Feistel, evaluated per window | 60-87 |
| Sort by SplitMix64 hash, with the index in the low bits (chosen) | 13-54 |

The sort keys are distinct, so the sorting algorithm cannot affect the result. The cost is a table:
42 MB of peak memory and 63-87 ms to the first batch for 9e9 generated records, at any step.

JSONL blocks are cut by record length without line endings. Cutting by file offset would give a CRLF
copy of a dataset another order.

A generator per record for `transform` costs 11.6-13.6 us with `default_rng([seed, epoch, id])`, and
1.2-1.6 us when the seed words of a whole batch are hashed at once.

## Index

Fixed 256 KiB blocks would need an 820 MB table for 9 TB (projected). Block tables built lazily per
shard would make a spare scan whole shards during recovery. Instead the block size grows with the
dataset, so that the table stays near 2^19 entries of 24 bytes, and a peer can send all of it.

The cost appears above 4 TiB: the minimum of 4 blocks per window exceeds 32 MiB, and is 128 MiB at
9 TB (projected). That misses the 100 MB target for records of 1 kB; `shuffle_blocks` can lower it.
With 9e9 records of 16 bytes in 20,000 hard links to one file, indexing takes 12 s on one core, and a
new process has its first batch after 0.29-0.31 s with 68 MB.

Listing and checking 20,000 local files takes about 0.2 s, and needs 20 sequential requests on S3.
One rank therefore lists, once per job start. Later generations compare a checksum in one
`all_gather`: 0.4 ms without the network.

## What went wrong

- **fsspec's `glob` loses shards.** One injected HTTP 500 while listing `p/*/*.j` returned one of two
  files and no error. `walk` omits a directory whose listing fails, and does not pass
  `on_error="raise"` to its recursive calls. My first S3 tests passed because they injected faults
  only into the first requests. Patterns are now expanded over `ls` and `scandir`. Listing 20,000
  local files went from 125-194 ms to 189-200 ms.
- **Parquet was quadratic in row groups.** I expected the array copy to be the worst gap, because the
  binary loader takes about 8 times as long as a read from the page cache. That is still 1.3-2.5 GB/s,
  and the random gather is its largest part. The worst was a file with 400 row groups, whose footer
  was parsed again for each of them: 8.8-12.5 us per record. A cache of parsed footers alone gave
  2.0-3.2 us, beside 1.7-1.9 us for pyarrow's sequential reader.
- **JSONL waits for memory.** Copying a batch's lines before parsing any of them took it from
  3.2-3.7 to 2.8-3.1 us per record, which is close to the noise. msgspec parses first (1.3-1.7 us
  against 4.7-6.3 us), and `json` handles the lines with `NaN` or `Infinity` that msgspec rejects.
- **The S3 tests stalled for 14 s.** I blamed volume growth and changed its configuration, with no
  effect. A new SeaweedFS master defers writes after the first one for its first 15 s. The fixture
  waits for that period to end.

## Not done

- S3 reads are 256 KiB requests, which reach about 85 MB/s per rank on loopback, half the rate of
  whole-object requests. Larger blocks for URLs would change the order of an uploaded dataset.
- A window is read when its first batch is prefetched. Eight batches hide that behind 2 s steps, but
  not behind millisecond steps on slow storage.
- Prefetch is a thread. A step that holds the GIL loses 0.3-1.7 ms per batch, which is under 1% for
  steps of 0.2 s or longer and 0.1% at 2 s (projected from 100 ms steps).

## Block and window sizes

| Dataset | Block | Default window |
|---|---|---|
| Files up to 128 GiB | 256 KiB | Up to 64 blocks, 16 MiB |
| Files up to 4 TiB | Total size / 2^19, rounded up to a power of two | Up to 32 MiB |
| Larger files | The same rule: 32 MiB at 9 TB | 4 blocks: 128 MiB at 9 TB |
| Parquet, Arrow | One row group; record batches of at least 256 KiB | At least 4 blocks, decoded |
