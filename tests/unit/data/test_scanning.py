"""A scan reads each file once, with bounded memory and visible progress, and survives a kill."""

import threading
import tracemalloc
from collections import Counter
from dataclasses import replace

import fsspec
import numpy as np
import pyarrow
import pytest

from stepmark.data import JsonlDataset, Loader
from stepmark.data.files import file_reader
from stepmark.data.files.shard_files import ShardFiles
from stepmark.data.formats import jsonl
from stepmark.data.index import indexing
from tests.unit.data.support import (
    FORMATS,
    ThreadGroup,
    create_context,
    open_loader,
    read_values,
    record_read_sizes,
    write_dataset,
    write_jsonl_shards,
)


def set_chunk_bytes(monkeypatch, size):
    monkeypatch.setattr(file_reader, "SCAN_CHUNK_BYTES", size)
    monkeypatch.setattr(jsonl, "_LINE_CHUNK_BYTES", size)


@pytest.fixture
def remote_directory(tmp_path):
    yield f"memory://{tmp_path}"
    fsspec.filesystem("memory").rm(str(tmp_path), recursive=True)


@pytest.mark.parametrize("chunk_bytes", [7, 512, 2**22])
@pytest.mark.parametrize(
    ("suffix", "digest"),
    [
        ("jsonl", "503697ed3ca62bf4"),
        ("jsonl.zst", "0c3cf04841f19d42"),
        ("tar", "4f3e1636366c32ba"),
        ("tar.gz", "3bef26a637ff7f91"),
    ],
)
def test_fingerprint_equals_that_of_release_0_2_0(
    tmp_path, monkeypatch, suffix, digest, chunk_bytes
):
    monkeypatch.setattr(indexing, "MIN_BLOCK_BYTES", 5000 if "tar" in suffix else 50)
    set_chunk_bytes(monkeypatch, chunk_bytes)
    if "tar" in suffix:  # Version 6 omits the headers of tar files.
        monkeypatch.setenv("STEPMARK_RULES_VERSION", "5")
    assert write_dataset(tmp_path, suffix, [100, 0, 31]).get_fingerprint().endswith(digest)


@pytest.mark.parametrize("chunk_bytes", [7, 2**20])
@pytest.mark.parametrize(
    ("suffix", "digest"), [("tar", "d150a49127a3d027"), ("tar.gz", "4f87d51953e7e577")]
)
def test_fingerprint_of_a_tar_file_is_that_of_rules_version_6(
    tmp_path, monkeypatch, suffix, digest, chunk_bytes
):
    monkeypatch.setattr(indexing, "MIN_BLOCK_BYTES", 5000)
    set_chunk_bytes(monkeypatch, chunk_bytes)
    assert write_dataset(tmp_path, suffix, [100, 0, 31]).get_fingerprint().endswith(digest)


@pytest.mark.parametrize("suffix", FORMATS)
def test_remote_file_is_scanned_once(tmp_path, monkeypatch, remote_directory, suffix):
    monkeypatch.setattr(indexing, "MIN_BLOCK_BYTES", 9000)
    set_chunk_bytes(monkeypatch, 500)
    write_dataset(tmp_path, suffix, [1000])
    content = (tmp_path / f"0.{suffix}").read_bytes()
    fsspec.filesystem("memory").pipe(f"{remote_directory}/0.{suffix}", content)
    _, create_dataset, get_id = FORMATS[suffix]
    dataset = create_dataset(f"{remote_directory}/*")
    with record_read_sizes() as sizes:
        dataset.get_shard_sizes()
    # A .npy header is read separately, and so is one Parquet footer for each distinct schema.
    scan_sizes = {"npy": sizes[1:], "parquet": sizes[:-1]}.get(suffix, sizes)
    assert 0.9 * len(content) < sum(scan_sizes) < 1.1 * len(content)
    assert list(map(get_id, read_values(dataset, tmp_path))) == list(range(1000))


@pytest.mark.parametrize(("suffix", "record_count"), [("jsonl", 600_000), ("tar", 2000)])
def test_scan_holds_neither_a_block_nor_all_headers(tmp_path, monkeypatch, suffix, record_count):
    monkeypatch.setattr(indexing, "MIN_BLOCK_BYTES", 32 * 2**20)  # As for 9 TB.
    set_chunk_bytes(monkeypatch, 2**15)
    dataset = write_dataset(tmp_path, suffix, [record_count])
    tracemalloc.start()
    try:
        assert dataset.get_shard_sizes() == [record_count]
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < (tmp_path / f"0.{suffix}").stat().st_size / 4


def test_progress_is_reported_within_one_tar_file(tmp_path, monkeypatch):
    set_chunk_bytes(monkeypatch, 10240)
    loader, reported = Loader(write_dataset(tmp_path, "tar", [49]), 1), threading.Event()
    read_ranges, labels = ShardFiles.read_ranges, []

    def pause_in_the_middle(self, file, ranges, cancelled):
        assert ranges[0][0] < file.size / 2 or reported.wait(60)
        return read_ranges(self, file, ranges, cancelled)

    def report_progress(label, done, total):
        labels.append(f"{label} {done}/{total}")
        if label == "Indexing shards (50%)":
            reported.set()

    monkeypatch.setattr(ShardFiles, "read_ranges", pause_in_the_middle)
    loader.open(replace(create_context(tmp_path), report_progress=report_progress))
    assert labels[-1] == "Indexing shards (100%) 1/1"


@pytest.mark.parametrize("is_machine_lost", [False, True])
def test_kill_at_90_percent_keeps_the_finished_shards(tmp_path, monkeypatch, is_machine_lost):
    pattern = write_jsonl_shards(tmp_path / "data", [3] * 40)
    scan_shard, counts = JsonlDataset.scan_shard, Counter()

    def open_ranks(machine_names, max_scan_count):
        def scan_until_killed(self, reader, rule):
            if counts[self] == max_scan_count:
                raise SystemExit
            counts[self] += 1
            return scan_shard(self, reader, rule)

        counts.clear()
        monkeypatch.setattr(JsonlDataset, "scan_shard", scan_until_killed)
        loaders = [Loader(JsonlDataset(pattern), 7) for _ in machine_names]
        ThreadGroup([tmp_path / name for name in machine_names]).open_loaders(loaders)
        return loaders

    open_ranks("abcd", 9)
    assert counts.total() == 36
    min(tmp_path.glob("a/*.partial/*")).write_bytes(b"damaged")
    loaders = open_ranks("ceab" if is_machine_lost else "cdab", None)
    assert counts.total() == 4 + 1 + 9 * is_machine_lost
    assert not list(tmp_path.glob("[abc]/*.partial"))
    expected = open_loader(JsonlDataset(pattern), tmp_path).get_fingerprint()
    assert [loader.get_fingerprint() for loader in loaders] == [expected] * 4


def test_arrow_index_has_no_entry_for_each_dictionary(tmp_path):
    labels = np.arange(2000).astype(str).tolist()
    batches = [
        pyarrow.record_batch({"label": pyarrow.array([label]).dictionary_encode()})
        for label in labels
    ]
    with pyarrow.ipc.new_stream(tmp_path / "a.arrow", batches[0].schema) as writer:
        writer.write_table(pyarrow.Table.from_batches(batches))
    records = read_values(FORMATS["arrow"][1](tmp_path / "a.arrow"), tmp_path)
    assert [record["label"] for record in records] == labels
    [index_path] = tmp_path.glob("*.index")
    assert index_path.stat().st_size < 1000
