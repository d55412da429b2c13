"""A user's dataset that selects records of a file dataset."""

import functools
import os
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from stepmark.data import BinaryDataset, GeneratedDataset, JsonlDataset, Loader, wrappers
from stepmark.data.formats import block_readers
from stepmark.data.index import indexing
from tests.unit.data.support import (
    FORMATS,
    ThreadGroup,
    create_context,
    read_batches,
    read_values,
    record_read_sizes,
    simulate_process_restart,
    write_dataset,
    write_jsonl_shards,
)


class Selection:
    """Omits the first `skipped_count` records. It calls `inner` only to read."""

    def __init__(self, inner, skipped_count, has_one_shard=False):
        self.sources, self.skipped_count = [inner], skipped_count
        ends = np.cumsum(inner.get_shard_sizes()) - skipped_count
        self.sizes = ends[-1:] if has_one_shard else np.diff(ends[ends > 0], prepend=0)

    def get_shard_sizes(self):
        return self.sizes

    def get_fingerprint(self):
        return "selection"

    def read_records(self, ids):
        return self.sources[0].read_records(ids + self.skipped_count)


class FingerprintedSelection(Selection):
    def get_fingerprint(self):
        return self.sources[0].get_fingerprint()


def open_rank(dataset, cache_directory, rank, world_size, batch_size, **options):
    loader = Loader(dataset, batch_size, **options)
    loader.open(create_context(cache_directory, rank, world_size))
    return loader


@pytest.fixture
def small_limits(monkeypatch):
    monkeypatch.setattr(indexing, "MIN_BLOCK_BYTES", 100)
    monkeypatch.setattr(block_readers, "CACHE_BYTES", 0)
    monkeypatch.setattr(wrappers, "MIN_UNCACHED_BYTES", 1)


def open_linked_shards(tmp_path, monkeypatch, record_size):
    with (tmp_path / "shard").open("wb") as sparse_file:
        sparse_file.truncate(450_000 * record_size)
    for index in range(20_000):
        os.link(tmp_path / "shard", tmp_path / f"{index}.bin")
    scan_shard, results = BinaryDataset.scan_shard, []

    def scan_one_link(self, reader, rule):
        results[:] = results or [scan_shard(self, reader, rule)]
        return msgspec.structs.replace(results[0], file=reader.file)

    monkeypatch.setattr(BinaryDataset, "scan_shard", scan_one_link)
    monkeypatch.setattr("stepmark.data.index.scanning.save_shard", lambda path, shard: None)
    inner = BinaryDataset(tmp_path / "*.bin", record_size)
    inner.open(create_context(tmp_path))
    return inner


@pytest.mark.parametrize("shuffle_blocks", [None, 4, 5])
def test_cache_of_huge_blocks_holds_one_window(tmp_path, monkeypatch, shuffle_blocks):
    """Some of its blocks overlap three, of which the second is a file's short last one."""
    inner = open_linked_shards(tmp_path, monkeypatch, 1024)
    dataset = FingerprintedSelection(inner, 450_000 + 11_000, True)
    loader = open_rank(dataset, tmp_path, 7, 512, 1024, prefetch=0, shuffle_blocks=shuffle_blocks)
    loader.start(0, None)
    max_block_count = 3 * (shuffle_blocks or 2)
    with record_read_sizes() as sizes:
        for step in range(1500):
            assert loader.fetch_batch().records.nbytes == 2**20
            assert sum(sizes) <= (1.2 * step + 32 * max_block_count) * 2**20  # Blocks have 32 MiB.
            assert len(inner._opened[1]._cache) <= max_block_count
    loader.close()
    simulate_process_restart()


@pytest.mark.parametrize("skipped_count", [450_000, 450_000 + 11_000])
def test_rank_7_of_512_reads_each_block_once(tmp_path, monkeypatch, skipped_count):
    monkeypatch.setattr(block_readers, "CACHE_BYTES", 0)  # Two windows, as for larger blocks.
    inner = open_linked_shards(tmp_path, monkeypatch, 768)
    dataset = FingerprintedSelection(inner, skipped_count, skipped_count != 450_000)
    loader = open_rank(dataset, tmp_path, 7, 512, 256, prefetch=0)
    loader.start(0, None)
    with record_read_sizes() as sizes:
        for step in range(3000):
            assert loader.fetch_batch().records.nbytes == 196_608
            assert sum(sizes) <= 1.1 * step * 196_608 + 12 * 16 * 2**20  # Blocks have 16 MiB.
    loader.close()
    simulate_process_restart()


@pytest.mark.parametrize("suffix", ["jsonl", "jsonl.gz", "bin"])
@pytest.mark.parametrize(
    ("create_wrapper", "skipped_count", "has_one_shard"),
    [(FingerprintedSelection, 500, False), (Selection, 500, False), (Selection, 777, True)],
)
def test_epoch_of_a_selection_reads_each_byte_about_once(
    tmp_path, small_limits, suffix, create_wrapper, skipped_count, has_one_shard
):
    inner = write_dataset(tmp_path, suffix, [500] * 60)
    inner.open(create_context(tmp_path))
    dataset, values = create_wrapper(inner, skipped_count, has_one_shard), []
    with record_read_sizes() as sizes:
        for rank in range(3):
            loader = open_rank(dataset, tmp_path, rank, 3, 30, shuffle_blocks=4)
            batches = read_batches(loader)
            values += [FORMATS[suffix][2](record) for batch in batches for record in batch[3]]
    assert sorted(values) == list(range(skipped_count, 30_000))
    file_bytes = sum(path.stat().st_size for path in tmp_path.glob(f"*.{suffix}"))
    is_compressed = suffix.endswith(".gz")
    assert sum(sizes) < (1.7 if is_compressed and has_one_shard else 1.15) * file_bytes
    assert repr(read_batches(loader, 300)) == repr(batches[300:])
    shard_counts = [
        len({(value + skipped_count) // 500 for value in batch[2]}) for batch in batches
    ]
    assert is_compressed or np.median(shard_counts) >= 3


def test_order_is_unchanged_without_a_shuffle_and_for_sampler_version_1(tmp_path, small_limits):
    dataset = FingerprintedSelection(write_dataset(tmp_path, "jsonl", [3000] * 3), 3000)

    def read_ids(dataset, sampler_version, **options):
        loader = Loader(dataset, 6000, **options)
        loader.open(replace(create_context(tmp_path), sampler_version=sampler_version))
        return read_batches(loader)[0][2]

    assert read_ids(dataset, 2, shuffle=False) == list(range(6000))
    expected = read_ids(GeneratedDataset(np.copy, shard_sizes=[3000] * 2), 1)
    assert read_ids(dataset, 1) == expected != read_ids(dataset, 2)


class Doubled(JsonlDataset):
    def read_records(self, ids):
        return [{"id": 2 * record["id"]} for record in super().read_records(ids)]


class FirstShard(JsonlDataset):
    def get_shard_sizes(self):
        return super().get_shard_sizes()[:1]


@pytest.mark.parametrize(
    ("subclass", "expected"), [(Doubled, [0, 2, 4, 6, 8]), (FirstShard, [0, 1, 2])]
)
def test_overrides_of_a_file_dataset_take_effect(tmp_path, subclass, expected):
    dataset = subclass(write_jsonl_shards(tmp_path / "data", [3, 2]))
    assert [record["id"] for record in read_values(dataset, tmp_path)] == expected
    assert sorted(row["id"] for batch in Loader(dataset, 2) for row in batch.records) == expected


class CachingWrapper:
    def __init__(self, paths):
        inner = JsonlDataset(paths)
        self.get_shard_sizes = functools.cache(inner.get_shard_sizes)
        self.get_fingerprint = functools.cache(inner.get_fingerprint)
        self.read_records = inner.read_records


@pytest.mark.parametrize("cached_ranks", [[], [0], [1, 2]])
def test_ranks_agree_on_the_order_if_only_some_have_cached_the_sizes(tmp_path, cached_ranks):
    paths = write_jsonl_shards(tmp_path / "data", [3000, 2000])

    def read_ids(context):
        loader = Loader(CachingWrapper(paths), 500)
        if context.rank in cached_ranks:
            loader.count_steps(context)
        loader.open(context)
        return [record["id"] for *_, records in read_batches(loader) for record in records]

    shares = ThreadGroup([tmp_path] * 3).run_ranks(read_ids)
    assert sorted(np.concatenate(shares)) == list(range(5000))
