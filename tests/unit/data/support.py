"""Runs loaders outside a worker, with one thread per rank, and writes sample shards."""

import gzip
import io
import itertools
import json
import tarfile
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from operator import itemgetter
from pathlib import Path
from unittest import mock

import numpy as np
import pyarrow.parquet

from stepmark.compatibility import zstd
from stepmark.data import (
    ArrowDataset,
    BinaryDataset,
    InputContext,
    JsonlDataset,
    Loader,
    NpyDataset,
    ParquetDataset,
    TarDataset,
)
from stepmark.data.files.shard_files import ShardFiles
from stepmark.data.index import indexing
from stepmark.data.index.own_writes import own_writes


def create_context(cache_directory, rank=0, world_size=1):
    """Return a context whose peers all send what this rank sends."""
    return InputContext(
        rank,
        world_size,
        Path(cache_directory),
        lambda message: [message] * world_size,
        lambda label, done, total: None,
    )


class MemoryFileLists:
    """The file lists of one launch."""

    def __init__(self):
        self.lists = {}

    def find_list(self, key, needs_sizes=False):
        return self.lists.get(key)

    def add_list(self, key, file_list):
        return self.lists.setdefault(key, file_list)

    def list_spares(self, probe, rank_count):
        return ()


class ThreadGroup:
    """Opens one loader per rank with a real all_gather, and records calls and progress."""

    def __init__(self, cache_directories):
        self.cache_directories = cache_directories
        self.world_size = len(cache_directories)
        self.gather_counts = [0] * self.world_size
        self.progress = {}
        self._barrier = threading.Barrier(self.world_size, timeout=60)
        self._messages = [b""] * self.world_size

    def open_loaders(self, loaders):
        """Return each rank's exception, or None."""
        with ThreadPoolExecutor(self.world_size) as executor:
            futures = [
                executor.submit(loader.open, self._create_context(rank))
                for rank, loader in enumerate(loaders)
            ]
        return [future.exception() for future in futures]

    def run_ranks(self, function):
        """Return function(context) of each rank."""
        with ThreadPoolExecutor(self.world_size) as executor:
            return list(executor.map(function, map(self._create_context, range(self.world_size))))

    def _create_context(self, rank):
        def all_gather(message):
            self.gather_counts[rank] += 1
            self._messages[rank] = message
            self._barrier.wait()
            messages = list(self._messages)
            self._barrier.wait()
            return messages

        def report_progress(label, done, total):
            self.progress[rank] = (done, total)

        directory = self.cache_directories[rank]
        return InputContext(rank, self.world_size, directory, all_gather, report_progress)


@contextmanager
def record_read_sizes():
    """Yield a list that receives the size of each read of a shard file."""
    read_ranges, sizes = ShardFiles.read_ranges, []

    def record_read(self, file, ranges, cancelled):
        sizes.append(sum(length for _, length in ranges))
        return read_ranges(self, file, ranges, cancelled)

    with mock.patch.object(ShardFiles, "read_ranges", record_read):
        yield sizes


def simulate_process_restart():
    indexing.active_indexes.clear()
    indexing.used_credentials.clear()
    own_writes.close()


def read_batches(loader, first_step=0):
    """Return (step, epoch, ids, records) for the remaining steps of an open loader."""
    loader.start(first_step, None)
    try:
        batches = (loader.fetch_batch() for _ in range(first_step, loader.get_step_count()))
        return [(batch.step, batch.epoch, batch.ids.tolist(), batch.records) for batch in batches]
    finally:
        loader.close()


def resume_loader(dataset, cache_directory, saved_fingerprint):
    simulate_process_restart()
    loader = Loader(dataset, 7)
    loader.open(
        replace(create_context(cache_directory), saved_dataset=saved_fingerprint["dataset"])
    )
    return loader


def open_loader(dataset, cache_directory, batch_size=7, **options):
    loader = Loader(dataset, batch_size, **options)
    loader.open(create_context(cache_directory))
    return loader


def read_records(dataset, cache_directory, **options):
    """Return one rank's (id, record) pairs, in the order of delivery."""
    batches = read_batches(open_loader(dataset, cache_directory, **options))
    return [pair for _, _, ids, records in batches for pair in zip(ids, records, strict=True)]


def read_values(dataset, cache_directory, **options):
    """Return the records of one shuffled epoch, sorted by id."""
    pairs = read_records(dataset, cache_directory, **options)
    return [record for _, record in sorted(pairs, key=lambda pair: pair[0])]


def encode_jsonl(records):
    return "".join(json.dumps(record) + "\n" for record in records).encode()


def write_jsonl_shards(directory, shard_sizes):
    """Write the records {"id": position} and return their glob pattern."""
    directory.mkdir(exist_ok=True)
    start = 0
    for index, size in enumerate(shard_sizes):
        records = ({"id": position} for position in range(start, start + size))
        (directory / f"{index:03}.jsonl").write_bytes(encode_jsonl(records))
        start += size
    return directory / "*.jsonl"


def write_parquet(path, ids):
    table = pyarrow.table({"id": ids, "text": pyarrow.array(map(str, ids), pyarrow.string())})
    pyarrow.parquet.write_table(table, path, row_group_size=40)


def write_arrow(new_writer, path, ids):
    table = pyarrow.table({"id": ids, "text": pyarrow.array(map(str, ids), pyarrow.string())})
    with new_writer(path, table.schema) as writer:
        writer.write_table(table, max_chunksize=40)


def write_tar(path, ids):
    with tarfile.open(path, "w:gz" if path.suffix == ".gz" else "w") as archive:
        for record_id, extension in itertools.product(ids.tolist(), ["cls", "txt"]):
            member = tarfile.TarInfo(f"{record_id}.{extension}")
            member.size = len(str(record_id))
            archive.addfile(member, io.BytesIO(b"%d" % record_id))


def write_compressed_jsonl(compress, path, ids):
    path.write_bytes(compress(encode_jsonl(ids.tolist())))


# Each entry has a shard writer, a dataset constructor, and a function that gives a record's id.
FORMATS = {
    "jsonl": (lambda path, ids: path.write_bytes(encode_jsonl(ids.tolist())), JsonlDataset, int),
    "bin": (
        lambda path, ids: ids.repeat(3).astype("<u4").tofile(path),
        partial(BinaryDataset, record_size=12, dtype="<u4"),
        lambda record: record.sum() / 3,
    ),
    "npy": (
        lambda path, ids: np.save(path, ids.repeat(5).astype(">u2")),
        partial(NpyDataset, sequence_length=5),
        lambda record: record.sum() / 5,
    ),
    "parquet": (write_parquet, ParquetDataset, lambda record: int(record["text"])),
    "jsonl.gz": (partial(write_compressed_jsonl, gzip.compress), JsonlDataset, int),
    "jsonl.zst": (partial(write_compressed_jsonl, zstd.compress), JsonlDataset, int),
    "tar": (write_tar, TarDataset, lambda record: int(record["txt"])),
    "tar.gz": (write_tar, TarDataset, lambda record: int(record["txt"])),
    "arrow": (partial(write_arrow, pyarrow.ipc.new_file), ArrowDataset, itemgetter("id")),
    "arrows": (partial(write_arrow, pyarrow.ipc.new_stream), ArrowDataset, itemgetter("id")),
}


def write_dataset(directory, suffix, shard_sizes):
    write_shard, create_dataset, _ = FORMATS[suffix]
    for index, ids in enumerate(np.split(np.arange(sum(shard_sizes)), np.cumsum(shard_sizes)[:-1])):
        write_shard(directory / f"{index}.{suffix}", ids)
    return create_dataset(directory / f"*.{suffix}")
