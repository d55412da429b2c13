"""Datasets that some or all ranks open before worker.steps."""

import shutil
import threading
from collections import Counter
from dataclasses import replace

import pytest

from stepmark.data import JsonlDataset, Loader, PackedDataset
from stepmark.data.formats import file_dataset
from stepmark.data.index import index_exchange
from stepmark.data.index.indexing import get_cache_name, get_list_key
from stepmark.errors import DataError, UsageError
from tests.unit.data.support import (
    MemoryFileLists,
    ThreadGroup,
    create_context,
    simulate_process_restart,
    write_jsonl_shards,
)

SHARD_SIZES = {"a": [1, 2, 3, 4, 5, 6, 7, 8], "b": [9, 10]}


@pytest.fixture
def scan_counts(monkeypatch):
    scan_shard, counts = JsonlDataset.scan_shard, Counter()

    def count_scan(self, reader, rule):
        counts[reader.path] += 1
        return scan_shard(self, reader, rule)

    monkeypatch.setattr(JsonlDataset, "scan_shard", count_scan)
    return counts


@pytest.fixture
def get_sizes(tmp_path):
    for name, sizes in SHARD_SIZES.items():
        write_jsonl_shards(tmp_path / name, sizes)
    return lambda name: JsonlDataset(tmp_path / name / "*.jsonl").get_shard_sizes()


@pytest.fixture
def run_ranks(tmp_path, monkeypatch):
    """Return function(rank) for 8 ranks on separate machines, which then run a collective."""
    local = threading.local()
    monkeypatch.setattr(
        file_dataset,
        "open_outside_steps",
        lambda name, files, open_dataset: local.exchange.open_dataset(
            get_cache_name(name, files), open_dataset, get_list_key(name, files)
        ),
    )

    def run_rank(function, context):
        local.exchange = index_exchange.IndexExchange(context)
        result = function(context.rank)
        local.exchange.serve_peers()
        local.exchange.close()
        assert context.all_gather(b"next") == [b"next"] * 8
        return result

    group = ThreadGroup([tmp_path / f"cache-{rank}" for rank in range(8)])
    return lambda function, **changes: group.run_ranks(
        lambda context: run_rank(function, replace(context, **changes))
    )


@pytest.fixture
def recovery(tmp_path, run_ranks, get_sizes):
    """Return the context's fields after rank 0 has moved to a spare and a file was added."""
    file_lists = MemoryFileLists()
    run_ranks(lambda _: get_sizes("a"), file_lists=file_lists)
    (tmp_path / "a/added.jsonl").write_text("1\n")
    shutil.rmtree(tmp_path / "cache-0")
    simulate_process_restart()
    return {"is_recovery": True, "file_lists": file_lists}


@pytest.mark.parametrize(
    "names",
    [["a"] * 8, ["", "a", "", "", "", "", "", ""], ["ab", "ba", "aa", "b", "", "aba", "bb", ""]],
)
def test_each_shard_is_scanned_once_whichever_ranks_ask(run_ranks, get_sizes, scan_counts, names):
    results = run_ranks(lambda rank: list(map(get_sizes, names[rank])))
    assert results == [list(map(SHARD_SIZES.get, rank_names)) for rank_names in names]
    assert set(scan_counts.values()) == {1}


def test_ranks_may_wait_for_the_first_one_outside_the_exchange(
    run_ranks, get_sizes, scan_counts, monkeypatch
):
    monkeypatch.setattr(index_exchange, "ARRIVAL_TIMEOUT_SECONDS", 0)
    barrier = threading.Barrier(
        8, lambda: monkeypatch.setattr(index_exchange, "ARRIVAL_TIMEOUT_SECONDS", 60), timeout=60
    )

    def run_rank_0_first(rank):
        sizes = rank == 0 and get_sizes("a")
        barrier.wait()
        sizes = sizes or get_sizes("a")
        barrier.wait()
        return sizes

    assert run_ranks(run_rank_0_first) == [SHARD_SIZES["a"]] * 8
    assert set(scan_counts.values()) == {1}


@pytest.mark.parametrize("ranks", [[0], range(8)])
def test_spare_gets_the_jobs_index_whichever_ranks_ask(
    run_ranks, get_sizes, recovery, scan_counts, ranks
):
    results = run_ranks(lambda rank: get_sizes("a") if rank in ranks else None, **recovery)
    assert results[: len(ranks)] == [SHARD_SIZES["a"]] * len(ranks)
    assert not scan_counts


def test_rank_with_the_jobs_index_does_not_wait_for_the_timeout(
    run_ranks, get_sizes, recovery, monkeypatch
):
    monkeypatch.setattr(index_exchange, "ARRIVAL_TIMEOUT_SECONDS", 60)
    barrier = threading.Barrier(8, timeout=50)

    def request_on_rank_1(rank):
        sizes = rank == 1 and get_sizes("a")
        barrier.wait()
        return sizes

    assert run_ranks(request_on_rank_1, **recovery)[1] == SHARD_SIZES["a"]


def test_pending_round_blocks_the_rank_only_at_its_next_collective(tmp_path, monkeypatch):
    """Otherwise a rank that works while the others wait for it would look like a failed link."""
    monkeypatch.setattr(index_exchange, "ARRIVAL_TIMEOUT_SECONDS", 0)
    peers_arrived = threading.Event()
    exchange = index_exchange.IndexExchange(
        replace(create_context(tmp_path), all_gather=lambda value: peers_arrived.wait(60) * [value])
    )
    exchange.open_dataset("name", lambda _: None)
    peers_arrived.set()
    assert exchange.is_in_background
    exchange.serve_peers()
    assert not exchange.is_in_background
    exchange.close()


def test_spare_that_opens_alone_after_the_timeout_has_the_files_of_its_peers(tmp_path, recovery):
    def open_alone_and_in_group(context):
        dataset = JsonlDataset(tmp_path / "a/*.jsonl")
        alone = dataset.open(replace(create_context(context.cache_directory), **recovery))
        return alone.record_count, dataset.open(replace(context, **recovery)).record_count

    group = ThreadGroup([tmp_path / f"cache-{rank}" for rank in range(3)])
    assert group.run_ranks(open_alone_and_in_group) == [(sum(SHARD_SIZES["a"]),) * 2] * 3


def test_ranks_may_catch_the_error_of_a_missing_dataset(run_ranks, get_sizes):
    def open_optional_dataset(rank):
        if rank % 2:
            with pytest.raises(DataError, match="no file matches"):
                get_sizes("missing")
        return get_sizes("a")

    assert run_ranks(open_optional_dataset) == [SHARD_SIZES["a"]] * 8


def test_step_count_is_exact_or_refused(tmp_path):
    dataset = JsonlDataset(write_jsonl_shards(tmp_path, [20, 5]))
    worker = create_context(tmp_path, 1, 3)
    assert Loader(dataset, 2, epochs=3, skip_steps=1).count_steps(worker) == 3 * 5 - 1
    assert Loader(PackedDataset(dataset, 4), 2, epochs=None, max_steps=9).count_steps(worker) == 9
    packed = Loader(PackedDataset(dataset, 4, pad_token=0), 2, max_steps=9)
    for loader in (packed, Loader(dataset, 2, epochs=None)):
        with pytest.raises(UsageError, match="pass epochs=None and max_steps"):
            loader.count_steps(worker)
