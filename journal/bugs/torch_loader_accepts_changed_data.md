Status: open in part, as a limit. Files that no variable names, most bytes of large files, and arrays shorter than the dataset are not compared.

# A `TorchLoader` resumed on rewritten data

- **Found by** the tester of known issues, a model.
- **Symptom.** 100 records were skipped and 100 repeated, with exit code 0.
- **Cause.** A resume compared only the variables that the job had changed.
- **Fix.** The cursor keeps the initial digests of arrays, tensors and lists of plain records, and a 16 MiB sample of
  read-only mapped arrays (`record_variables.py`). A variable that any process changes is a cache, and is dropped.
  Every row of a table, a Hugging Face dataset and a list of paths is digested once in each process (`table_digests.py`). A column's
  strings count without their common directory, which differs between machines. Hugging Face's `_fingerprint` could not serve: it
  is random after a `map` whose function cannot be pickled. A stored job compares only what its cursor has.
  The digest fills pandas' caches, which refused a job of 0.4.0 with a nullable column. So those caches are not compared.
- **Why not all.** Stepmark does not know which files a dataset will open, and reading every record would run its side
  effects and take an epoch at each recovery.
- **Test.** `tests/cluster/pytorch/test_loader_records.py`, whose case `file` is the expected failure. The script holds,
  also with `--in-memory`. `test_loader_tables.py` has the tables.
- **Cost.** Each snapshot reads up to 16 MiB of mapped arrays; not timed. An array as long as the dataset that differs between
  processes, such as an uninitialized one that nothing has written yet, refuses a resume until it is listed in `process_local`.

CPU seconds to open a loader of 1,000,000 rows, from one run of `journal/experiments/loader_tables.py` with each version, on a loaded
machine and with the files in the page cache. The time of a snapshot is unchanged.

| Table | 0.4.0 | With the comparison |
|---|---|---|
| List of paths and labels | 2.03 | 3.65 |
| DataFrame of paths and labels | 0.02 | 0.59 |
| DataFrame of 1 GB, 125 columns | 0.13 | 1.51 |
| Mapped Hugging Face dataset, 1 GB of text | 0.01 | 0.89 |
| Mapped Hugging Face dataset, 1 GB of tokens | 0.01 | 0.37 |

## After 0.5.0

A launch also compares the files that a variable names by a path or a list of paths, by their sizes and a [bounded
sample](named_files_sample_exceeds_limit.md) (`named_files.py`). A file that [the set-up](named_log_file_refuses_resume.md) or the run
changes is dropped, and a recovery compares none. Dicts and lists of the job's own objects are compared like other lists. Reading all named
files was rejected by reasoning, since it takes an epoch's reads at each start. A job that 0.5.0 began keeps the digests that it has.

**Test.** The cases `file`, `files`, `dict` and `objects` of `test_change_of_records_that_are_not_read_again_is_refused`. **Cost.** Each
process reads up to 16 MiB more, and each snapshot makes up to 1,024 `stat` calls.

## Whole files

Each launch now digests every byte of the named files, and of a large `numpy.memmap` (`whole_files.py`). Ranks that name the same files divide
them. A recovery reads none, and keeps the checkpoint's digests. A variable is left to its sample once a rank's share would exceed 4 GiB, where
each file counts 64 KiB more.

| One rank, one run each, on a loaded machine | In the page cache | Evicted from it |
|---|---|---|
| 4 files of 256 MiB | 0.11 s | 0.37 s |
| 20,000 files of 30 kB | 0.57 s | 5.6 s |

**Why there is a budget.** At the second row's rate, a million small files would delay one rank's first step by 5 minutes (projected). A digest
that is cached by each file's times saves nothing at the first launch, or where each launch copies the data to a local disk. Comparing only the
times would refuse every such copy.

**Test.** `test_change_outside_the_sample_is_refused_also_after_a_recovery`. **Cost.** The table's times at each launch, and one `all_gather`. A job
that rewrites a file of a list outside the sample is now refused at its next launch, until it lists that variable in `process_local`.

## Failed attempts at the rest

Both are in [`input_attempts.py`](../experiments/input_attempts.py).

| Attempt | It refuses changed data, and also |
|---|---|
| A variable that names a directory names all of its files. | A resume after someone has added `predictions.csv` to that directory. Which files the dataset opens is unknown. |
| An array of any length is compared. | A dataset that keeps an unseeded sample of its records for a preview. |

A file that each set-up writes was compared at first, which [refused a job for its log](named_log_file_refuses_resume.md).

**Tests.** `test_change_of_a_file_that_no_variable_names_is_refused` and each case of `test_change_that_a_launch_does_not_compare_is_refused` are expected to fail.
