"""Compares the loader with a plain sequential loop over the same files, in CPU time.

python -m journal.experiments.dataset_formats DIRECTORY [CASE_SUBSTRING ...]
"""

import sys
import tempfile
import time
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import stepmark
from stepmark.data import InputContext

BATCH_SIZE = 64
RANK_COUNT = 4
RUN_COUNT = 3


def generate_texts(seed, count, mean_words):
    """Words with Zipf frequencies, in documents with log-normal lengths."""
    letters = np.random.default_rng(0).integers(97, 123, (30_000, 9), np.uint8)
    vocabulary = np.array([row[: 2 + row[0] % 8].tobytes().decode() for row in letters], object)
    rng = np.random.default_rng(seed)
    lengths = 1 + (rng.lognormal(-0.5, 1, count) * mean_words).astype(int)
    words = vocabulary[(30_000 ** rng.random(lengths.sum())).astype(int)]
    return [" ".join(part) for part in np.split(words, lengths.cumsum()[:-1])]


def create_table(row_count, mean_words=0, width=0):
    if width:
        columns = np.random.default_rng(0).random((width, row_count))
        return pa.table({f"c{index}": column for index, column in enumerate(columns)})
    return pa.table({"id": np.arange(row_count), "text": generate_texts(1, row_count, mean_words)})


def define_parquet(file_count, group_count, group_rows, columns=None, **shape):
    def write(path):
        pq.write_table(create_table(group_count * group_rows, **shape), path, group_rows)

    def read(path):
        for batch in pq.ParquetFile(path).iter_batches(1024, columns=columns, use_threads=False):
            batch.to_pylist()

    return "parquet", file_count, write, read, partial(stepmark.ParquetDataset, columns=columns)


CASES = {
    "parquet 100 files x 50 groups x 100 rows": define_parquet(100, 50, 100, mean_words=15),
    "parquet 100 files x 500 groups x 100 rows": define_parquet(100, 500, 100, mean_words=15),
    "parquet 100 files x 2000 groups x 20 rows": define_parquet(100, 2000, 20, mean_words=15),
    "parquet 2000 files x 1 group x 200 rows": define_parquet(2000, 1, 200, mean_words=150),
    "parquet 8 files x 1 group x 50000 rows": define_parquet(8, 1, 50_000, mean_words=150),
    "parquet 2 of 500 columns": define_parquet(20, 10, 1000, ["c0", "c499"], width=500),
    "parquet 500 columns": define_parquet(4, 10, 500, width=500),
}


def measure_seconds(function, *arguments):
    start = time.process_time()
    function(*arguments)
    return time.process_time() - start


def open_loader(dataset, cache_directory, rank=0, world_size=1):
    loader = stepmark.Loader(dataset, BATCH_SIZE)
    context = InputContext(
        rank, world_size, cache_directory, lambda message: [message] * world_size, lambda *_: None
    )
    loader.open(context)
    return loader


def read_steps(loader, steps):
    loader.start(steps.start, None)
    for _ in steps:
        loader.fetch_batch()
    loader.close()


def measure_case(paths, read_file, create_dataset, cache_directory):
    plain_seconds = sum(measure_seconds(read_file, path) for path in paths)
    dataset = create_dataset(paths)
    results = {"plain s": plain_seconds}
    results["indexing"] = measure_seconds(open_loader, dataset, cache_directory) / plain_seconds
    for world_size in (RANK_COUNT, 1):
        seconds = 0
        for rank in range(world_size):
            loader = open_loader(dataset, cache_directory, rank, world_size)
            steps = range(loader.get_step_count())
            seconds += measure_seconds(read_steps, loader, steps)
        results[f"{world_size} ranks"] = seconds / plain_seconds
    results["first step ms"] = 1000 * measure_seconds(read_steps, loader, steps[:1])
    results["last step ms"] = 1000 * measure_seconds(read_steps, loader, steps[-1:])
    return results


def main(root, *substrings):
    pa.array([0]).take(np.zeros(1, int))  # Keeps the lazy imports out of the first measurement.
    for name, (suffix, file_count, write_file, read_file, create_dataset) in CASES.items():
        if substrings and not any(substring in name for substring in substrings):
            continue
        directory = Path(root, name.replace(" ", "_"))
        paths = [directory / f"{index}.{suffix}" for index in range(file_count)]
        if not paths[-1].exists():
            directory.mkdir(parents=True, exist_ok=True)
            write_file(paths[0])
            for path in paths[1:]:
                path.hardlink_to(paths[0])
        runs = []
        for _ in range(RUN_COUNT):
            with tempfile.TemporaryDirectory() as cache_directory:
                runs.append(measure_case(paths, read_file, create_dataset, Path(cache_directory)))
        columns = {key: [run[key] for run in runs] for key in runs[0]}
        ranges = (f"{key} {min(values):.2f}-{max(values):.2f}" for key, values in columns.items())
        print(name, *ranges, sep=" | ", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
