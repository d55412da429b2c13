"""File datasets inside a user's dataset, and loaders outside worker.steps."""

import pickle
from unittest import mock

import numpy as np
import pytest

from stepmark.data import JsonlDataset, Loader, PackedDataset
from stepmark.data.formats import block_readers
from stepmark.data.index import indexing
from stepmark.errors import UsageError
from tests.unit.data.support import FORMATS, ThreadGroup, open_loader, read_values, write_dataset


class Negated:
    def __init__(self, inner):
        self.inner = inner

    def get_shard_sizes(self):
        return self.inner.get_shard_sizes()

    def get_fingerprint(self):
        return f"negated {self.inner.get_fingerprint()}"

    def read_records(self, ids):
        return [-record for record in self.inner.read_records(ids)]


@pytest.fixture(autouse=True)
def use_small_blocks_and_cache(monkeypatch):
    monkeypatch.setattr(indexing, "MIN_BLOCK_BYTES", 20)
    monkeypatch.setattr(block_readers, "CACHE_BYTES", 0)


@pytest.mark.parametrize("suffix", FORMATS)
def test_file_dataset_reads_any_ids(tmp_path, suffix):
    dataset = write_dataset(tmp_path, suffix, [50, 0, 45])
    assert dataset.get_shard_sizes() == [50, 0, 45]
    duplicate = pickle.loads(pickle.dumps(dataset))
    assert duplicate.get_fingerprint() == dataset.get_fingerprint()
    for ids in ([94, 3, 50, 3, 49], [], [0]):
        assert list(map(FORMATS[suffix][2], duplicate.read_records(ids))) == ids
    for ids in ([-1], [95], [0.5]):
        with pytest.raises(UsageError, match="record id"):
            dataset.read_records(ids)


def test_wrapper_decompresses_each_shard_once(tmp_path):
    dataset = Negated(write_dataset(tmp_path, "jsonl.zst", [2000, 2000]))
    with mock.patch.object(
        block_readers, "create_stream", wraps=block_readers.create_stream
    ) as spy:
        assert read_values(dataset, tmp_path) == list(range(0, -4000, -1))
    assert spy.call_count == 2


def test_ranks_divide_the_indexing_of_a_wrapped_dataset(tmp_path):
    write_dataset(tmp_path, "jsonl", [5, 5, 5])
    loaders = [Loader(Negated(JsonlDataset(tmp_path / "*.jsonl")), 1) for _ in range(2)]
    scan_shard = mock.create_autospec(JsonlDataset.scan_shard, side_effect=JsonlDataset.scan_shard)
    with mock.patch.object(JsonlDataset, "scan_shard", scan_shard):
        assert ThreadGroup([tmp_path / "a", tmp_path / "b"]).open_loaders(loaders) == [None, None]
    assert scan_shard.call_count == 3


def test_each_iteration_reads_the_whole_dataset(tmp_path):
    loader = Loader(write_dataset(tmp_path, "jsonl", [3, 2]), 2, shuffle=False)
    for _ in range(2):
        assert [batch.records for batch in list(loader)] == [[0, 1], [2, 3], [4]]


def test_iteration_does_not_move_the_position_of_the_steps(tmp_path):
    loader = open_loader(write_dataset(tmp_path, "jsonl", [4]), tmp_path, 2, shuffle=False)
    loader.start(0, None)
    current = loader.fetch_batch()
    assert [batch.records for batch in loader] == [[0, 1], [2, 3]]
    assert (current.records, loader.get_cursor()["step"]) == ([0, 1], 1)
    assert loader.fetch_batch().records == [2, 3]
    loader.close()


@pytest.mark.parametrize("is_packed", [False, True])
def test_shares_have_equal_batch_counts(tmp_path, is_packed):
    dataset = write_dataset(tmp_path, "jsonl", [4, 3])
    if is_packed:
        dataset = PackedDataset(dataset, 1, lambda record: [record], drop_remainder=True)
    shares = ThreadGroup([tmp_path] * 3).run_ranks(
        lambda worker: [batch.records for batch in Loader(dataset, 2).iterate_share(worker)]
    )
    assert list(map(len, shares)) == [2, 2, 2]
    assert sorted(value for share in shares for batch in share for value in np.ravel(batch)) == [
        *range(7)
    ]


def test_endless_loader_continues_a_finite_one(tmp_path):
    dataset = write_dataset(tmp_path, "jsonl", [5])
    finite, endless = Loader(dataset, 2, epochs=4), Loader(dataset, 2, epochs=None, max_steps=12)
    assert [(b.epoch, b.records) for b in endless] == [(b.epoch, b.records) for b in finite]
