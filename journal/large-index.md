# Indexing 9e9 records in 20,000 files

Figures are from `experiments/large_index.py`, on a 32-core virtual machine with a load average of 15
to 90 from other work, so times are noisy. The files are 20,000 links to one shard of 450,000 records
of 1 kB, and S3 is SeaweedFS on loopback. Two workers each scan 1 to 16 links and copy the result for
the others, so the exchanged index has its full size. One then reads as rank 7 of 512. Memory is the
peak resident size of the whole worker. That 512 ranks with 39 files each need the same is extrapolated.

## Problem

With generated records the main job worked. With files, the Parquet index took 2.3 GB, a scan on S3 up
to 5.6 GB on each rank, a recovery repeated all scans, and one invalid byte ended the job.

## Results

| Format | Index, MB | Peak MB, local | Peak MB, S3 | Read us per record, local: 0.2.0 | Now |
|---|---|---|---|---|---|
| JSONL | 9 | 297 | 461 | 4.0-4.4 | 4.2-4.7 |
| JSONL, zstd | 28 | 210 | 350 | 4.8-5.2 | 4.6-5.2 |
| Binary | 9 | 275 | 429 | 2.0-2.2 | 2.4-2.8 |
| Parquet, 11 numbers | 27 | 403, before the memory changes | 384 | 3.0-3.6 | 3.2-3.5 |
| Parquet with text | 28 | 437 | 493 | 5.9-6.6 | 6.0-6.1 |
| Arrow | 14 | 382 | 500 | 7.1-9.2 | 7.7-8.3 |
| Tar | 12 | 297 | 450 | 43-51 | 41-46 |

Times are three alternating runs each. Those of Parquet have 2,000 files, because 0.2.0 cannot index
20,000. Three more binary runs took 1.9-2.4 us with 0.2.0 and 1.6-2.4 us now. JSONL on S3 took 10.0-11.1
and 10.2-13.2 us, with about 18% more CPU time now.

## The Parquet index

| Option | Result |
|---|---|
| A digest for each row group, and the chunks from the whole footer | Not built: 72 MB of digests, which still grow with the row groups, and a 500 kB footer to parse for each 100 kB |
| Join row groups, and parse the whole footer for each block | Not built: a file of 10,000 row groups has a 12 MB footer for each 256 KiB block |
| Join row groups, and keep the byte range of their metadata in the footer | Chosen: 48 bytes for each block |

The last needs the boundaries of Thrift structs, which pyarrow does not give. Finding them in Python
takes a scan from 0.08 to 0.22 s for each file. A rank then reads 118 bytes for each row of 104, instead
of 603, because it no longer verifies whole footers.

Compressed files had the same kind of fault: the block size followed from the compressed size, so the
index grew with the compression ratio. Both fixes change the order. They apply only to sampler version 2,
and only if a sample of 16 files predicts an index above 32 MiB. An Arrow stream with a dictionary in
each batch now keeps only those that a block needs. Dictionary deltas still take one entry each.

## Memory

| Change | Input | Peak MB before | After |
|---|---|---|---|
| Digest while streaming, in 6 threads | JSONL scan on S3 | 1,690-2,180, with 4 files at once | 237 |
| One pass, without tarfile's list of members, with hashes for the keys | Local tar scan | 390 | 114 |
| Combine each large table when it is decoded, and exchange the index in 8 rounds | Local Arrow | 526 | 440 |
| The same, and no reference cycle through `FileMetaData.schema` | Local Parquet with text | 605 | 505 |
| Release Arrow's pool after each large block | The same | 505 | 437 |
| `take` without pyarrow's import of pandas | Arrow on S3 | 513 | 474 |

On S3, a window's four blocks of 32 MiB arrive in small buffers and are then joined:

| Option | Arrow, peak MB | Read time against 0.2.0 |
|---|---|---|
| 0.2.0 | 794 | |
| One block at a time, in 4 concurrent requests of 4 MiB | 474 | 2.4-3.9 times (JSONL) |
| One request for each block, all at once | 566 | Not compared |
| The same, with `malloc_trim` before each window and 8 MiB scan requests (chosen) | 500 | About equal |
| The same, with at most 96 MiB of blocks in flight | 438 | 1.3 times, in one run |

I expected small requests to cost little on loopback, and committed them before timing them.

## A dataset that is opened before the loop

Only some ranks may call `get_shard_sizes()`, so it cannot be a plain collective.

| Option | Result |
|---|---|
| A file lock in the cache | Not built: still one scan for each machine |
| Only a new collective method | Not built: the obvious call stays 512 times too slow |
| A separate group that waits for all ranks until a timeout | Not built: a call on rank 0 alone waits in each recovery |
| Before the first step, a round precedes each collective, in which ranks may announce a dataset | Chosen: one small `all_gather` for each collective before the loop |

A rank that waits elsewhere, as in `torch.distributed.barrier`, never comes to that round. So the round
runs in a thread, and after 30 s the caller scans alone. A second reading found three faults:

| Fault | Fix |
|---|---|
| A spare whose rank was the only caller scanned again, and counted a file that was added during the run | In a recovery, the ranks that only relay send their cache file |
| After the timeout, that spare's sizes differed from the job's, and nothing noticed | `worker.steps` compares its file list with the job's, and raises `DataError` |
| A call on rank 0 before `torch.distributed.barrier` cost 30 s in every recovery | With the job's index in the cache it costs 1.0 s, measured. A launch and an evaluation dataset still wait 30 s |

## Machines with different files

Only one rank listed the files, so a new job omitted each shard that this rank's machine lacked.

| Option | Result |
|---|---|
| Every rank lists | Not built: 10,240 requests to S3 for 512 ranks and 20,000 files |
| Take the most common list | Not built: the only complete machine would be the one to be replaced |
| Every rank lists local files, one rank lists each URL, and the longest list is the reference | Chosen: 0.25 s for 20,000 local files, and about 30 bytes from each rank. No further request to S3 |

A recovery that has the job's index lists nothing. On a shared file system, a launch now makes one `lstat`
for each rank and file; that cost is not measured. Spares are not compared, and neither are ranks that
reach different stores through one URL.

## Wrapped datasets

A wrapper with other shard sizes had windows of 2^20 records, far more than the cache of 256 MiB.
Matching its shards to the inner ones fails when their sizes are equal, and probing its ids would run
user code at a new time. So its blocks get the inner block's record count and are read in interleaved
runs of up to 32, where a block that straddles two inner ones finds one in the cache.

That alone read 3.1 times the records' bytes, because LRU evicted the next window's blocks at each
boundary. Evicting a block once all of its records were read, with blocks of the full instead of the
mean size, gives 1.05, and 1.2 over the first million records with shifted ids. Interleaving whole runs
left windows with one run when the lengths differed, so the order is cut into equal pieces.

The cache then filled with half-read blocks, and four runs need eight blocks of 32 MiB anyway. A wrapper's block can also
overlap three or more inner ones, if a file ends in it. Each batch then read a block again.

| Option | Result |
|---|---|
| Evict before the read, and `malloc_trim` | Kept, but not enough: 458 to 595 MB |
| Keep the blocks that one call uses | Not built: a batch of 8 records seldom touches all |
| Keep the blocks of the current window, halve the cache of a large dataset, and interleave two runs if blocks exceed 16 MiB | Chosen. A rank's batch then mixes two blocks, not four, unless `shuffle_blocks` says otherwise. |

Three alternating runs each, with `--wrap 1000 --scans 1`:

| Input | Peak MB before | Now | Read us per record before | Now |
|---|---|---|---|---|
| Local Parquet with text | 574-577 | 445-448 | 13.8-15.6 | 10.3-12.9 |
| JSONL on S3 | 493-494 | 386-390 | 20.6-22.8 | 19.5-23.4 |
| Parquet with text on S3 | 632-633 | 462-472 | 17.6-20.3 | 15.3-16.4 |
| Arrow on S3 | 599-605 | 507-508 | 29.0-31.2 | 25.9-27.8 |

Arrow on S3 still misses 500 MB; trimming the heap after each read changed nothing. In a scaled-down test, a wrapper with one
shard read 1.5 to 8.8 times its records' bytes, and now reads 1.1 times. A job of sampler version 1 keeps its order, and so its cost.

## Malformed records

Parsing during the scan would make it several times slower, and removing a record would move all later
ones. A skipped record therefore keeps its position, and its batch is shorter, so a stopped job can turn
the option on. Only errors that are equal on every machine are skipped: a recursion limit or a missing
time zone database is not.
