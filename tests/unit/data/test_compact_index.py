"""Datasets whose usual index would be too large: many row groups, or a high compression ratio."""

import gzip
import os
from dataclasses import replace

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from stepmark.compatibility import zstd
from stepmark.data import JsonlDataset, Loader, ParquetDataset
from stepmark.data.formats.thrift import find_list_offsets
from stepmark.data.index import indexing
from stepmark.errors import DataError
from tests.unit.data.support import (
    create_context,
    open_loader,
    read_batches,
    read_values,
    record_read_sizes,
    simulate_process_restart,
    write_dataset,
)
from tests.unit.data.test_parquet import PARTITION_WRITERS, ROWS, write_with_datasets


@pytest.fixture
def compact_index(monkeypatch):
    monkeypatch.setattr(indexing, "MAX_INDEX_BYTES", 0)
    monkeypatch.setattr(indexing, "MIN_BLOCK_BYTES", 2500)


def get_index(cache_directory):
    [path] = cache_directory.glob("*.index")
    return indexing.active_indexes[path]


def test_index_of_9_million_row_groups_is_small(tmp_path, monkeypatch):
    ids = np.arange(450_000)
    table = pa.table({f"column_{index}": (ids + index).astype("u1") for index in range(11)})
    pq.write_table(table, tmp_path / "shard", row_group_size=1000)
    for index in range(20_000):
        os.link(tmp_path / "shard", tmp_path / f"{index}.parquet")
    scan_shard, results = ParquetDataset.scan_shard, []

    def scan_one_link(self, reader, rule):
        results[:] = results or [scan_shard(self, reader, rule)]
        return msgspec.structs.replace(results[0], file=reader.file)

    monkeypatch.setattr(ParquetDataset, "scan_shard", scan_one_link)
    monkeypatch.setattr("stepmark.data.index.scanning.save_shard", lambda path, shard: None)
    loader = open_loader(ParquetDataset(tmp_path / "*.parquet"), tmp_path, 256, max_steps=1)
    [index_path] = tmp_path.glob("*.index")
    assert index_path.stat().st_size < 40e6
    assert "9000000000 records in 20000 shards" in loader.get_fingerprint()["dataset"]
    [(_, _, ids, records)] = read_batches(loader)
    assert records == table.take(np.array(ids) % 450_000).to_pylist()
    simulate_process_restart()


@pytest.mark.parametrize("columns", [None, ["messages", "id"]])
def test_row_groups_of_all_writers_are_joined(tmp_path, compact_index, monkeypatch, columns):
    monkeypatch.setattr("stepmark.data.formats.parquet._MAX_GAP_BYTES", 0)
    writers = [*PARTITION_WRITERS, write_with_datasets]
    for index, write in enumerate(writers):
        write(pa.Table.from_pylist(ROWS), tmp_path / f"{index}.parquet")
    expected = [{name: row[name] for name in columns or row} for row in ROWS] * len(writers)
    assert repr(read_values(ParquetDataset(tmp_path, columns), tmp_path)) == repr(expected)
    assert 1 < get_index(tmp_path).data.shards[0].block_count < 12


@pytest.mark.parametrize("columns", [None, ["year"]])
def test_block_may_have_empty_row_groups_and_partition_columns(tmp_path, compact_index, columns):
    (tmp_path / "year=2020").mkdir()
    table = pa.table({"id": range(9)})
    with pq.ParquetWriter(tmp_path / "year=2020/a.parquet", table.schema) as writer:
        for part in (table[:0], table[:4], table[:0], table[4:], table[:0]):
            writer.write_table(part)
    expected = [({} if columns else {"id": index}) | {"year": 2020} for index in range(9)]
    assert read_values(ParquetDataset(tmp_path, columns), tmp_path) == expected


def test_epoch_reads_each_byte_once(tmp_path, compact_index):
    loader = open_loader(write_dataset(tmp_path, "parquet", [400] * 20), tmp_path, 100)
    with record_read_sizes() as sizes:
        read_batches(loader)
    assert sum(sizes) <= sum(path.stat().st_size for path in tmp_path.glob("*.parquet"))


def test_edited_row_group_metadata_is_detected(tmp_path, compact_index):
    loader = open_loader(write_dataset(tmp_path, "parquet", [400]), tmp_path)
    read_batches(loader)
    offset, length, _, _ = get_index(tmp_path).data.shards[0].get_footer_slice(1)
    content = bytearray((tmp_path / "0.parquet").read_bytes())
    content[offset + length // 2] ^= 1
    (tmp_path / "0.parquet").write_bytes(content)
    with pytest.raises(DataError, match=r"0\.parquet' changed after it was indexed"):
        read_batches(loader)


@pytest.mark.parametrize(("suffix", "compress"), [("gz", gzip.compress), ("zst", zstd.compress)])
def test_block_count_follows_the_decompressed_size(
    tmp_path, compact_index, monkeypatch, suffix, compress
):
    monkeypatch.setattr(indexing, "MAX_BLOCK_COUNT", 64)
    monkeypatch.setattr("stepmark.data.files.compression._SAMPLE_BYTES", 50_000)
    values = np.random.default_rng(0).integers(10**9, size=20_000).tolist()
    content = compress(b"".join(b'"%0200d"\n' % value for value in values))
    assert len(content) > 50_000
    (tmp_path / f"a.{suffix}").write_bytes(content)
    records = read_values(JsonlDataset(tmp_path / f"a.{suffix}"), tmp_path, batch_size=1000)
    assert list(map(int, records)) == values
    assert 30 <= get_index(tmp_path).first_blocks[-1] <= 70


@pytest.mark.parametrize("suffix", ["parquet", "tar.gz"])
def test_job_of_sampler_version_1_keeps_its_blocks(tmp_path, monkeypatch, suffix):
    monkeypatch.setattr(indexing, "MIN_BLOCK_BYTES", 2500)
    monkeypatch.setattr(indexing, "MAX_BLOCK_COUNT", 8)
    dataset = write_dataset(tmp_path, suffix, [300])

    def read_epoch(sampler_version):
        simulate_process_restart()
        loader = Loader(dataset, 100)
        loader.open(replace(create_context(tmp_path), sampler_version=sampler_version))
        return loader.get_fingerprint()["dataset"], read_batches(loader)

    expected = read_epoch(1)
    assert read_epoch(2) == expected
    monkeypatch.setattr(indexing, "MAX_INDEX_BYTES", 0)
    assert read_epoch(2)[0] != expected[0]
    assert read_epoch(1) == expected


def test_every_thrift_type_is_skipped():
    fields = [
        b"\x11\x12\x13\0\x14\x80\x01\x15\0\x16\xff\xff\0",  # true, false, byte, i16, i32, i64
        b"\x17" + bytes(8) + b"\x18\x02\0\0\x1d" + bytes(16),  # double, binary, uuid
        b"\x19\x21\x01\x02\x1a\xf5\x0f" + bytes(15),  # list<bool>, set<i32> with a long header
        b"\x1b\0\x1b\x01\x85\x01a\0\x1c\x15\0\0",  # empty map, map<binary, i32>, struct
        b"\x08\xfe\xff\x03\x01\0",  # binary field number 32767
    ]
    item = b"".join(fields) + b"\0"
    data = b"\x15\x02\x09\x08\x2c" + 2 * item + b"\0"
    assert find_list_offsets(data, 4) == [5, 5 + len(item), 5 + 2 * len(item)]
