# The thread of a loader's user code

**Problem.** Transforms, tokenizers and users' datasets ran in the prefetch thread, and raced with the steps on a
[tokenizer](bugs/shared_tokenizer_truncates_documents.md), a [file offset](bugs/loaders_race_on_file_offset.md) and a
[generator](bugs/torch_seeding_not_detected.md). Each gave a wrong result without any failure.

| Option | Result |
|---|---|
| A lock or detector for each shared object | Release 0.4.0. The dataset's lock caused two hangs, and no lock covers a step's own access. |
| No prefetch by default | Exact, but every step waits for its files. Not built. |
| Only built-in datasets are prefetched, unless `prefetch` is passed | Chosen |

**Cost.** Measured with `experiments/user_code_overlap.py`: milliseconds for a batch of 64 records and a step of about 12 ms that
releases the GIL. The ranges are of three alternating runs on 32 cores with a load of 15. All batches had equal checksums.

| User code | 0.4.0 | Default | `prefetch=8` |
|---|---|---|---|
| Trivial transform | 11.9 to 12.7 | 12.7 to 13.4 | 11.8 to 13.3 |
| Transform in pure Python | 21.8 to 22.3 | 30.0 to 30.7 | 21.7 to 22.0 |
| Transform in zlib, nearly as long as the step | 12.2 to 12.8 | 22.3 to 22.8 | 12.2 to 13.4 |
| `tokenize` in Python | 27.0 to 27.7 | 33.9 to 34.5 | 27.2 to 27.5 |
| Crop of a writable 192 KiB image, which is now copied | 12.2 to 12.3 | 17.4 to 17.5 | 12.4 to 13.1 |

**Stored jobs** keep their thread, because thread-local settings such as autocast or the `decimal` context decide their bits. Their
own datasets are no longer read ahead, which replaces the lock and loses the overlap.

**A wrong guess** was that the detection of global draws and the tokenizer's lock could go too. Stored jobs rely on both. So does a
`GeneratedDataset`, which stayed prefetched [until 0.5.0](bugs/loaders_race_on_file_offset.md), and whose function may seed a global generator inside `fork_rng`.

Two deletions were undone, because each broke a `GeneratedDataset` that 0.4.0 ran exactly with the default `prefetch`:

| Deleted | The function | Result |
|---|---|---|
| The profiler for the methods of `torch.default_generator` | Saves, seeds and restores that generator | The steps drew other numbers. |
| The dataset's lock | Seeds one `RandomState` for each record, and a step evaluates on the same dataset | Wrong records, and exit code 0 |
