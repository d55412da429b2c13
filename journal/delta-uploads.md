# Delta uploads

A job with frozen layers would send the same bytes at every checkpoint. The agent already computes a digest of
each 256 KiB block, for the part's digest. If at most half of the blocks differ from the last full upload, it
sends only those. A delta always refers to that full upload, so a restore reads at most two objects.
The figures below predate [verified commits](verified-commits.md), which read the base and alternate between two.

**Choice:** on by default, because it costs dense state nothing measurable.

## Frozen state

Measured in one run that alternates by checkpoint, 5 checkpoints each, on the machine of `single-machine.md`:

```sh
python -m journal.experiments.single_machine --cores-per-worker 2 --storage-nodes 8 --step-seconds 0.7 \
    --checkpoint-steps 4 --checkpoint-count 10 --frozen-fraction 0.9 --variants unpaced,unpaced+nodelta
```

| 8 x 400 MB, 90% frozen | Delta | Full |
|---|---|---|
| Bytes sent by all ranks (MB) | about 430 | 4,268 |
| CPU per part, sending + receiving (ms) | 88 + 51 | 450 + 257 |
| L (s) | 0.23 | 1.33 |
| C, raw (ms, with the standard error) | 114 ± 6 | 138 ± 11 |
| C, drift-corrected (ms) | 109 ± 6 | 97 ± 2 |

The delta's bytes are derived from the run's median over both kinds, 2,350 MB. C barely changes with a spare core,
because the pause still copies the whole state. On one core C follows the transfer's CPU time, so it should fall
by about 0.5 s (projected).

## Dense state

The digests are computed with or without deltas. The only extra work is to compare two lists of 1,526 digests,
which takes 0.14 ms (a microbenchmark). That is far below the noise of C, so no whole runs were compared.

## Sparse embeddings

These figures are calculated. A 400 MB table has 1,526 blocks, and n uniformly scattered row updates change a
share `1 - exp(-n / 1526)` of them: 6% for 100 rows, and half for 1,058. With 512-byte rows that is 0.14% of the
table, counted since the last full upload. **Deltas therefore do nothing for a typical hashed embedding table.**
They help only if the updated rows are adjacent and the rest stay untouched. 4 KiB blocks would raise the limit
to 8% of the rows, for 64 times as many digests and Python calls; they were not built.
