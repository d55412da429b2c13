# Reading Parquet in shuffled order

Ratios are CPU time over that of `iter_batches(1024)` with `to_pylist`, from
`experiments/dataset_formats.py` on a loaded machine. The full table is in `earlier-measurements.md`.

## Problem

A window takes 64 row groups from up to 64 files, and pyarrow parses only whole footers. With more
files than the 32 cached footers, 100 files of 50, 500 and 2,000 row groups took 1.9, 6.0 and 12.7
times a plain read. The record order had to stay, so that stored runs resume.

| Option | Result |
|---|---|
| Cache every footer | Not built: about 500 MB for 600,000 column chunks (projected), and every rank parses all footers |
| Cut one row group out of the encoded footer | Not built: needs a Thrift parser, and opens a reader of the full width for each row group |
| Keep 21 bytes for each selected chunk in the index, and encode a footer for each window | Chosen: 1.5-1.8, 1.5-1.8 and 1.6-1.9 for those three counts, with 20 rows of 1 kB in a group |

The price is an index that grows with row groups times selected columns.

## Other changes

| Change | Input | Before | After |
|---|---|---|---|
| Convert up to 1 MiB of rows at once, and decode a window in one call (measured together) | 100 rows of 100 bytes in a group | 3.3-4.4 | 2.9 |
| Fill copies of one dict column by column, instead of `dict(zip(...))` | The same | 2.9 | 2.1 |
| Do not join row groups of 4 MiB or more (measured with the two above) | Groups of 50 MB | 2.9-3.4 | 2.0 |
| Read ahead 128 KiB, 256 KiB, 1 MiB (chosen) or 4 MiB | 500 columns | | 1.5-2.3, 1.7-2.1, 1.0-1.2, 0.8-0.9 |

4 MiB was slower for Arrow (3.1-4.9 against 3.1-3.3).

## What went wrong

- I left the unselected chunks of the new footer empty. pyarrow 27 accepts that, but 17 and 21 take a
  row count from them and return no rows. The row count check caught it.
- `to_arrow_schema` omits extension types that a read produces, so casting to the merged schema turned
  DuckDB's UUIDs into bytes. Comparing about 70 types and writers with pyarrow's values found it.
- Version 0.1.0 digests the columns between selected ones. Reading only the selected ones changes that
  fingerprint, so a resume whose fingerprint differs only in the digest tries the wider ranges too.
- pyarrow reads the partition `label=007` as 7. A type is inferred only if the text survives a round trip.

## Still above twice a plain read

- Rows of 100 bytes: 1.8-2.3, and 3.0-3.4 in groups of 20 rows. Each group costs about 50 us of Python.
- Ranks that share a window each decode it: 2.6-3.5 for 4 ranks on 8 row groups. Windows for each rank,
  as the newer formats have, would change the order.
