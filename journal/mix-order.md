# Independent orders and exact weights in a mix

## The problems

- All datasets of a mix had the loader's seed, so two of one size were read in the same order. Parallel
  corpora then put record i of each into one batch.
- The [periodic table](corpora.md#mixing) rounded each weight to 1/252,000. With sizes and weights of
  300,007, 7 and 100,003, the rare dataset got 4 entries for 4.41, and an epoch had 409,499 records.

Each dataset now has a seed derived from its index. Leaving the first dataset's seed as it was would make
the second datasets of two nested mixes collide, so every index is hashed. A mix of one dataset, which is
what a `PackedDataset` holds, keeps its order.

## The schedule

A seek needs each rank's count of each dataset at any position, in closed form.

| Option | Result |
|---|---|
| A longer table | Not built: exact weights for 9e9 records need 9e9 entries |
| Exact counts over global positions | Not built: with an even world size, a 1:1 mix gives each rank only one dataset |
| A balanced tree of accumulators | Not built: a node of two rare datasets advances rarely, so its rounding error is a large part of an epoch |
| A chain of accumulators, the rarest dataset first | Chosen. Every stage sees at least the largest dataset's positions |

Records in an epoch whose weights are the sizes (computed), and CPU time (measured once, on a shared machine):

| Sizes | Ranks | Table | Chain | `get_datasets` of 256, table and chain |
|---|---|---|---|---|
| 3, sum 400,017 | 1 | 409,499 | 400,017 | 5 us, 28 us |
| | 512 | 400,029 | 400,018 | |
| 3, sum 9,000,000,013 | 1 | 9,000,064,280 | 9,000,000,013 | 5 us, 27 us |
| | 512 | 9,000,064,310 | 9,000,000,064 | |
| 100, sum 50,500,000 | 1 | 50,568,140 | 50,500,000 | 5 us, 1.1 ms |
| | 512 | 50,566,896 | 50,500,679 | |

With 100 datasets and 512 ranks, finding an epoch's end takes 0.78 s instead of 0.13 s.

## A running job keeps its order

Both changes are sampler version 2. The version belongs to the job and not to a loader, because an
evaluation over a mix may write into `state` too. So it is in the input fingerprint also of a job over a
`range` or a `TorchLoader`, and the worker exports it in `STEPMARK_SAMPLER_VERSION`, which child processes
inherit. Module-level code runs before the worker knows its job. If it has read a mix with another
version, the resume is refused, and names that variable as the remedy.

Three fixtures of 0.2.0 (equal, uneven and packed mixes, each with an evaluation) are resumed,
checkpointed, recovered and launched again in `tests/fixtures/test_stored_mixes.py`.
