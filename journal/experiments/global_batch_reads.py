"""Compares the CPU time and memory of reading with batch_size and with global_batch_size.

python global_batch_reads.py DIRECTORY [CASE...]

It writes about 3 GB to DIRECTORY. Each run reads one epoch of one rank, or of each rank in turn if
there are at most 4, from the page cache. The two loaders alternate three times.
The ratio of the bytes read from the files is what the record order costs at least.
"""

import gzip
import json
import sys
import tarfile
import time
from io import BytesIO
from pathlib import Path

import numpy as np
import pyarrow.parquet

import stepmark
from stepmark.data import InputContext
from stepmark.data.files.file_reader import FileReader

DIRECTORY = Path(sys.argv[1])
FILE_MEGABYTES = [96, 3, 40, 0, 64, 17, 100, 1, 50, 13]
GENERATOR = np.random.default_rng(1)


def create_texts(megabytes):
    lengths = GENERATOR.integers(50, 750, int(megabytes * 1250))
    return [GENERATOR.bytes(length).hex() for length in lengths.tolist()]


def encode_jsonl(megabytes):
    texts = enumerate(create_texts(megabytes))
    return "".join(json.dumps({"id": i, "text": text}) + "\n" for i, text in texts).encode()


def write_parquet(path, megabytes, row_group_size):
    texts = create_texts(megabytes)
    table = pyarrow.table({"id": np.arange(len(texts)), "text": pyarrow.array(texts, "string")})
    pyarrow.parquet.write_table(table, path, row_group_size=row_group_size)


def write_tar(path, megabytes):
    with tarfile.open(path, "w") as archive:
        for index in range(megabytes * 50):
            member = tarfile.TarInfo(f"{index}.jpg")
            member.size = 20_000
            archive.addfile(member, BytesIO(GENERATOR.bytes(member.size)))


WRITERS = {
    "bin": lambda path, size: path.write_bytes(GENERATOR.bytes(size * 2**20)),
    "jsonl": lambda path, size: path.write_bytes(encode_jsonl(size)),
    "jsonl.gz": lambda path, size: path.write_bytes(gzip.compress(encode_jsonl(size), 1)),
    "parquet": lambda path, size: write_parquet(path, size, 1000),
    "large.pq": lambda path, size: write_parquet(path, 3 * size, 40_000),
    "tar": write_tar,
}


def obtain_files(suffix):
    for index, megabytes in enumerate(FILE_MEGABYTES):
        if not (path := DIRECTORY / f"{index}.{suffix}").exists():
            WRITERS[suffix](path, megabytes)
    return DIRECTORY / f"?.{suffix}"


def obtain_many_files():
    """The same bytes as the ten skewed files, in 640."""
    for index in range(640):
        if not (path := DIRECTORY / f"many-{index}.jsonl.gz").exists():
            WRITERS["jsonl.gz"](path, FILE_MEGABYTES[index % 10] / 64 or 0.01)
    return DIRECTORY / "many-*.jsonl.gz"


def create_mix():
    datasets = [stepmark.JsonlDataset(obtain_files("jsonl")) for _ in range(3)]
    return stepmark.MixedDataset(datasets, [3, 2, 1])


class Wrapper(stepmark.JsonlDataset):
    def read_records(self, ids):
        return super().read_records(ids)


def tokenize(record):
    return list(record["text"].encode())


CASES = {
    "jsonl": lambda: stepmark.JsonlDataset(obtain_files("jsonl")),
    "jsonl.gz": lambda: stepmark.JsonlDataset(obtain_files("jsonl.gz")),
    "640.jsonl.gz": lambda: stepmark.JsonlDataset(obtain_many_files()),
    "parquet": lambda: stepmark.ParquetDataset(obtain_files("parquet")),
    "parquet-32MB": lambda: stepmark.ParquetDataset(obtain_files("large.pq")),
    "tar": lambda: stepmark.TarDataset(obtain_files("tar")),
    "bin-4096": lambda: stepmark.BinaryDataset(obtain_files("bin"), 4096),
    "bin-64": lambda: stepmark.BinaryDataset(obtain_files("bin"), 64),
    "generated": lambda: stepmark.GeneratedDataset(np.sqrt, record_count=2 * 10**6),
    "mix": create_mix,
    "wrapper": lambda: Wrapper(obtain_files("jsonl")),
    "wrapper.gz": lambda: Wrapper(obtain_files("jsonl.gz")),
    "packed": lambda: stepmark.PackedDataset(
        stepmark.JsonlDataset(obtain_files("jsonl").with_name("[25].jsonl")),
        2048,
        tokenize,
        pad_token=0,
    ),
}


def count_reads(reader, ranges, read_ranges=FileReader.read_ranges):
    read_sizes.append(len(data := read_ranges(reader, ranges)))
    return data


def measure_costs(dataset, world_size, **options):
    """Return the microseconds of CPU time of all threads, and the bytes read, for each record."""
    seconds = record_count = 0
    read_sizes.clear()
    for rank in range(world_size) if world_size <= 4 else [1]:
        loader = stepmark.Loader(dataset, **options)
        loader.open(
            InputContext(
                rank, world_size, DIRECTORY / "cache", lambda m: [m] * world_size, lambda *_: None
            )
        )
        start, step = time.process_time(), 0
        loader.start(0, None)
        while step < loader.get_step_count():
            record_count += len(loader.fetch_batch().ids)
            step += 1
        seconds += time.process_time() - start
        loader.close()
    return 1e6 * seconds / record_count, max(1, sum(read_sizes)) / record_count


read_sizes, FileReader.read_ranges = [], count_reads
DIRECTORY.mkdir(exist_ok=True)
for name in sys.argv[2:] or CASES:
    dataset = CASES[name]()
    stepmark.Loader(dataset, 1).open(
        InputContext(0, 1, DIRECTORY / "cache", lambda m: [m], lambda *_: None)
    )
    for world_size in (1, 4, 32):
        runs = [
            [
                measure_costs(dataset, world_size, **options)
                for options in ({"batch_size": 256 // world_size}, {"global_batch_size": 256})
            ]
            for _ in range(3)
        ]
        (old, new), (old_bytes, new_bytes) = np.array(runs).T
        print(
            f"{name:13} {world_size:3} ranks: {old.min():.3f}-{old.max():.3f} us, global "
            f"{new.min():.3f}-{new.max():.3f} us, ratio {np.median(new) / np.median(old):.2f}, "
            f"bytes {new_bytes[-1] / old_bytes[-1]:.2f}",
            flush=True,
        )
