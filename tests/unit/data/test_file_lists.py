"""Ranks whose machines have different copies of a dataset."""

import re
import shutil
from itertools import chain
from unittest import mock

import pytest

from stepmark.data import JsonlDataset, Loader, MixedDataset
from stepmark.errors import DataError, MismatchError, StepmarkError
from tests.unit.data.support import (
    ThreadGroup,
    create_context,
    record_read_sizes,
    simulate_process_restart,
    write_jsonl_shards,
)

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


def create_zip_file(directory):
    return shutil.make_archive(directory, "zip", directory)


def test_each_rank_lists_a_url(tmp_path, copies):
    """One URL leads to another store on each machine."""
    (copies[0] / "002.jsonl").unlink()
    datasets = [
        JsonlDataset("zip://*.jsonl", storage_options={"fo": create_zip_file(copy)})
        for copy in copies
    ]
    group = ThreadGroup([tmp_path / f"cache-{rank}" for rank in range(WORLD_SIZE)])
    errors = group.open_loaders([Loader(dataset, 1) for dataset in datasets])
    assert list_failed_ranks(errors, "002.jsonl' is missing on rank 0") == [0]


def iterate_shares(tmp_path, loaders):
    """Return each rank's ids, or its error."""

    def read_share(context):
        try:
            batches = loaders[context.rank].iterate_share(context)
            return [record["id"] for batch in batches for record in batch.records]
        except StepmarkError as error:
            return error

    return ThreadGroup([tmp_path] * WORLD_SIZE).run_ranks(read_share)


@pytest.mark.parametrize("is_mixed", [False, True])
def test_iterate_share_names_a_missing_shard(tmp_path, copies, is_mixed):
    (copies[1] / "002.jsonl").unlink()
    datasets = [JsonlDataset(copy / "*.jsonl") for copy in copies]
    loaders = [Loader(MixedDataset([d], [1]) if is_mixed else d, 2) for d in datasets]
    errors = iterate_shares(tmp_path, loaders)
    assert list_failed_ranks(errors, "002.jsonl' is missing on rank 1") == [1]


def test_iterate_share_compares_the_listings_before_a_rank_fixes_the_files(tmp_path, copies):
    (copies[1] / "002.jsonl").unlink()
    loaders = [Loader(JsonlDataset(copy / "*.jsonl"), 2) for copy in copies]
    with mock.patch.object(JsonlDataset, "open", side_effect=AssertionError):
        errors = iterate_shares(tmp_path, loaders)
    assert list_failed_ranks(errors, "002.jsonl' is missing on rank 1") == [1]


def test_iterate_share_refuses_a_copy_with_other_content(tmp_path, copies):
    path = copies[2] / "000.jsonl"
    path.write_text(path.read_text().replace("3", "4"))
    errors = iterate_shares(tmp_path, [Loader(JsonlDataset(c / "*.jsonl"), 2) for c in copies])
    assert list_failed_ranks(errors, "on rank 2, but jsonl") == [2]


@pytest.mark.parametrize("name", ["seed", "batch_size", "shuffle_blocks", "max_steps"])
def test_iterate_share_refuses_different_arguments(tmp_path, copies, name):
    dataset = JsonlDataset(copies[0] / "*.jsonl")
    loaders = [Loader(dataset, **{"batch_size": 1, name: 1 + r // 3}) for r in range(WORLD_SIZE)]
    for error in iterate_shares(tmp_path, loaders):
        assert isinstance(error, MismatchError) and "is 2 on rank 3, but 1 on rank 0" in str(error)


def test_iterate_share_accepts_seeds_that_do_not_shuffle(tmp_path, copies):
    loaders = [
        Loader(JsonlDataset(copy / "*.jsonl"), 2, seed=rank, shuffle=False)
        for rank, copy in enumerate(copies)
    ]
    assert list(chain.from_iterable(iterate_shares(tmp_path, loaders))) == list(range(29))


def replace_text(path, old, new):
    path.write_text(path.read_text().replace(old, new))


@pytest.mark.parametrize("rank", range(WORLD_SIZE))
def test_damaged_copy_never_becomes_the_reference(tmp_path, copies, rank):
    """Rank 0 scans the damaged file first, and rank 1 second."""
    group = ThreadGroup([tmp_path / f"cache-{rank}" for rank in range(WORLD_SIZE)])
    loaders = [Loader(JsonlDataset(copy / "*.jsonl"), 1) for copy in copies]
    expected = JsonlDataset(copies[0] / "*.jsonl").get_fingerprint()
    replace_text(copies[rank] / "000.jsonl", "3", "x")
    errors = group.open_loaders(loaders)
    if rank < 2:
        assert list_failed_ranks(errors, f"000.jsonl' on rank {rank} differs from the 3") == [rank]
        replace_text(copies[rank] / "000.jsonl", "x", "3")
        errors = group.open_loaders(loaders)
    assert errors == [None] * WORLD_SIZE
    assert {loader.get_fingerprint()["dataset"] for loader in loaders} == {expected}


def test_damaged_copy_behind_an_index_that_one_rank_built_alone_is_found(
    tmp_path, copies, open_ranks
):
    replace_text(copies[0] / "000.jsonl", "3", "4")
    JsonlDataset(copies[0] / "*.jsonl").open(create_context(tmp_path / "cache-0"))
    for _ in range(2):  # A recovery must not accept it either.
        assert list_failed_ranks(open_ranks(copies), "on rank 0 differs from the 3") == [0]
        simulate_process_restart()


def test_index_that_one_rank_built_alone_is_compared_once(tmp_path, copies, open_ranks):
    JsonlDataset(copies[0] / "*.jsonl").open(create_context(tmp_path / "cache-0"))
    assert open_ranks(copies) == [None] * WORLD_SIZE
    with record_read_sizes() as sizes:
        assert open_ranks(copies) == [None] * WORLD_SIZE
    assert not sizes


def test_two_copies_that_differ_are_both_named(copies, open_ranks):
    replace_text(copies[0] / "004.jsonl", "25", "52")
    for error in open_ranks([copies[0]] * 3 + [copies[1]]):
        assert isinstance(error, MismatchError)
        assert re.search(r"004.jsonl' has other content on rank [03] than on rank [03]", str(error))


@pytest.mark.parametrize(("indexes", "scan_count"), [([0, 0, 0, 0], 1), ([0, 0, 1, 2], 2)])
def test_only_separate_copies_are_scanned_twice(copies, open_ranks, indexes, scan_count):
    scan_shard = JsonlDataset.scan_shard
    with mock.patch.object(JsonlDataset, "scan_shard", autospec=True) as scan:
        scan.side_effect = scan_shard
        assert open_ranks([copies[index] for index in indexes]) == [None] * WORLD_SIZE
    assert scan.call_count == 5 * scan_count
