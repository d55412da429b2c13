"""Compares the loader with a plain sequential loop over the same files, in CPU time.

python -m journal.experiments.dataset_formats DIRECTORY [CASE_SUBSTRING ...]
"""

import io
import sys
import tarfile
import tempfile
import time
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from isal import igzip

import stepmark
from stepmark.compatibility import zstd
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


def define_arrow(new_writer, open_reader, file_count, row_count, batch_rows, mean_words):
    def write(path):
        table = create_table(row_count, mean_words)
        with new_writer(path, table.schema) as writer:
            writer.write_table(table, batch_rows)

    def read(path):
        for batch in open_reader(pa.OSFile(str(path))):
            batch.to_pylist()

    return "arrow", file_count, write, read, stepmark.ArrowDataset


def define_jsonl(suffix, file_count, row_count, mean_words, create_dataset=stepmark.JsonlDataset):
    library, decode = {"gz": igzip, "zst": zstd}[suffix], msgspec.json.Decoder().decode

    def write(path):
        rows = create_table(row_count, mean_words).to_pylist()
        path.write_bytes(library.compress(msgspec.json.Encoder().encode_lines(rows)))

    def read(path):
        with library.open(path) as lines:
            for line in lines:
                decode(line)

    return f"jsonl.{suffix}", file_count, write, read, create_dataset


def define_tar(file_count, record_count, image_bytes):
    def write(path):
        rng = np.random.default_rng(0)
        with tarfile.open(path, "w") as archive:
            for index in range(record_count):
                for extension, size in ("cls", 3), ("jpg", int(rng.exponential(image_bytes))):
                    member = tarfile.TarInfo(f"{index}.{extension}")
                    member.size = size
                    archive.addfile(member, io.BytesIO(rng.bytes(size)))

    def read(path):
        with tarfile.open(path) as archive:
            for member in archive:
                archive.extractfile(member).read()

    return "tar", file_count, write, read, stepmark.TarDataset


def define_tokens(file_count, token_count):
    def write(path):
        np.random.default_rng(0).integers(50_000, size=token_count, dtype="u2").tofile(path)

    def read(path):
        with path.open("rb") as file:
            while len(data := file.read(2048)) == 2048:
                np.frombuffer(data, "u2")

    create_dataset = partial(
        stepmark.BinaryDataset, record_size=2048, dtype="u2", drop_remainder=True
    )
    return "bin", file_count, write, read, create_dataset


def create_mix(paths):
    parts = paths[: len(paths) // 4], paths[len(paths) // 4 :]
    return stepmark.MixedDataset(map(stepmark.JsonlDataset, parts), [1, 3])


def define_packed(file_count, row_count):
    """The tokenizer is far cheaper than a real one, which would hide the cost of packing."""
    suffix, _, write, _, _ = define_jsonl("zst", file_count, row_count, 150)

    def tokenize(record):
        return list(map(len, record["text"].split()))

    def read(path):
        tokens = []
        with zstd.open(path) as lines:
            for line in lines:
                tokens += tokenize(msgspec.json.decode(line))
                while len(tokens) >= 1024:
                    np.array(tokens[:1024])
                    del tokens[:1024]

    def create_dataset(paths):
        return stepmark.PackedDataset(create_mix(paths), 1024, tokenize, pad_token=0)

    return suffix, file_count, write, read, create_dataset


def iterate_arrow_file(source):
    file = pa.ipc.open_file(source)
    return map(file.get_batch, range(file.num_record_batches))


ARROW_STREAM = pa.ipc.new_stream, pa.ipc.open_stream
ARROW_FILE = pa.ipc.new_file, iterate_arrow_file
CASES = {
    "gzip small": define_jsonl("gz", 4, 2000, 150),
    "gzip large": define_jsonl("gz", 16, 20_000, 500),
    "zstd small": define_jsonl("zst", 4, 2000, 150),
    "zstd large": define_jsonl("zst", 16, 20_000, 500),
    "zstd short records": define_jsonl("zst", 16, 100_000, 15),
    "tar small": define_tar(4, 500, 3000),
    "tar large": define_tar(16, 1000, 60_000),
    "arrow stream small": define_arrow(*ARROW_STREAM, 1, 8000, 1000, 150),
    "arrow stream large": define_arrow(*ARROW_STREAM, 16, 60_000, 1000, 150),
    "arrow file short records": define_arrow(*ARROW_FILE, 8, 300_000, 65536, 15),
    "tokens small": define_tokens(4, 10**6),
    "tokens large": define_tokens(16, 3 * 10**7),
    "mix small": define_jsonl("gz", 4, 2000, 150, create_mix),
    "mix large": define_jsonl("gz", 16, 20_000, 500, create_mix),
    "packed small": define_packed(4, 2000),
    "packed large": define_packed(8, 30_000),
    "parquet 100 files x 50 groups x 20 rows": define_parquet(100, 50, 20, mean_words=150),
    "parquet 100 files x 500 groups x 20 rows": define_parquet(100, 500, 20, mean_words=150),
    "parquet 100 files x 2000 groups x 20 rows": define_parquet(100, 2000, 20, mean_words=150),
    "parquet 20 files x 20 groups x 1000 rows": define_parquet(20, 20, 1000, mean_words=150),
    "parquet short records x 1000 rows": define_parquet(20, 50, 1000, mean_words=15),
    "parquet short records x 100 rows": define_parquet(100, 50, 100, mean_words=15),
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


def read_steps(loader, steps, cursors):
    loader.start(steps.start, cursors.get(steps.start))
    for step in steps:
        if step == loader.get_step_count():  # A packed dataset finds its end by reading.
            break
        cursors[step] = loader.get_cursor()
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
            steps, cursors = range(loader.get_step_count()), {}
            seconds += measure_seconds(read_steps, loader, steps, cursors)
        results[f"{world_size} ranks"] = seconds / plain_seconds
    steps = range(loader.get_step_count())
    results["first step ms"] = 1000 * measure_seconds(read_steps, loader, steps[:1], cursors)
    results["last step ms"] = 1000 * measure_seconds(read_steps, loader, steps[-1:], cursors)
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
