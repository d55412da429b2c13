"""Ranks whose machines have different copies of a dataset."""

import shutil
from unittest import mock

import fsspec
import pytest

from stepmark.data import JsonlDataset, Loader
from stepmark.data.files.shard_files import ShardFiles
from stepmark.errors import DataError
from tests.unit.data.support import ThreadGroup, create_context, write_jsonl_shards

WORLD_SIZE = 4


@pytest.fixture
def copies(tmp_path):
    original = write_jsonl_shards(tmp_path / "data", [9, 5, 5, 5, 5]).parent
    return [shutil.copytree(original, tmp_path / f"data-{rank}") for rank in range(WORLD_SIZE)]


@pytest.fixture
def open_ranks(tmp_path):
    group = ThreadGroup([tmp_path / f"cache-{rank}" for rank in range(WORLD_SIZE)])
    return lambda roots: group.open_loaders(
        [Loader(JsonlDataset(f"{root}/*.jsonl"), 1) for root in roots]
    )


def list_failed_ranks(errors, expected_text):
    for error in errors:
        assert isinstance(error, DataError) and expected_text in str(error)
    return [rank for rank, error in enumerate(errors) if not error.is_from_peer]


@pytest.mark.parametrize("ranks", [[0], [3], [0, 1, 2]])
def test_ranks_that_lack_a_shard_fail(copies, open_ranks, ranks):
    for rank in ranks:
        (copies[rank] / "002.jsonl").unlink()
    assert list_failed_ranks(open_ranks(copies), f"data-{ranks[0]}/002.jsonl' is missing") == ranks


def test_rank_with_a_truncated_shard_fails(copies, open_ranks):
    path = copies[0] / "000.jsonl"
    path.write_bytes(path.read_bytes()[:80])
    assert list_failed_ranks(open_ranks(copies), "has 80 bytes on rank 0, but has 90") == [0]


def test_index_that_one_rank_built_alone_is_compared_too(tmp_path, copies, open_ranks):
    (copies[1] / "002.jsonl").unlink()
    JsonlDataset(copies[1] / "*.jsonl").open(create_context(tmp_path / "cache-1"))
    assert list_failed_ranks(open_ranks(copies), "002.jsonl' is missing on rank 1") == [1]


def test_each_url_is_listed_by_one_rank(copies, open_ranks):
    (copies[0] / "002.jsonl").unlink()
    for path in (*copies[0].iterdir(), *copies[1].iterdir()):
        fsspec.filesystem("memory").pipe(str(path), path.read_bytes())
    incomplete, complete = (f"memory://{copy}" for copy in copies[:2])
    with mock.patch.object(
        ShardFiles, "list_files", autospec=True, side_effect=ShardFiles.list_files
    ) as list_files:
        assert list_failed_ranks(open_ranks([incomplete, complete] * 2), "002.jsonl") == [0]
        assert list_files.call_count == 2
        assert open_ranks([complete] * WORLD_SIZE) == [None] * WORLD_SIZE
        assert list_files.call_count == 3
