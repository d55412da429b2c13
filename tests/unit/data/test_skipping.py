"""Loader(skip_malformed=True), compared with a copy of the dataset that has no damage."""

import re

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from stepmark.data import ArrowDataset, JsonlDataset, MixedDataset, PackedDataset, ParquetDataset
from stepmark.errors import DataError
from tests.unit.data.support import open_loader, read_batches, read_values, record_read_sizes

MALFORMED_IDS = {0, 17, 18, 19, 20, 150, 299}


def write_jsonl(path, malformed_ids=()):
    lines = [b"%d\n" % index for index in range(300)]
    for index in malformed_ids:
        lines[index] = b"\xff" + lines[index][1:]
    path.write_bytes(b"".join(lines))
    return JsonlDataset(path)


@pytest.fixture
def datasets(tmp_path, monkeypatch):
    monkeypatch.setattr("stepmark.data.index.indexing.MIN_BLOCK_BYTES", 20)
    return write_jsonl(tmp_path / "clean"), write_jsonl(tmp_path / "damaged", MALFORMED_IDS)


class Columns:
    def __init__(self, inner):
        self.inner = inner
        self.get_shard_sizes, self.get_fingerprint = inner.get_shard_sizes, inner.get_fingerprint

    def read_records(self, ids):
        return np.array(self.inner.read_records(ids), int)


@pytest.mark.parametrize("batch_size", [1, 7, 2000])
@pytest.mark.parametrize(
    "wrap",
    [lambda inner: inner, Columns, lambda inner: MixedDataset([inner, Columns(inner)], [2, 1])],
)
def test_every_other_record_stays_in_its_batch(tmp_path, datasets, wrap, batch_size):
    def add_noise(record, rng):
        return int(record), rng.random()

    options = {"epochs": 2, "shuffle_blocks": 3, "transform": add_noise, "skip_malformed": True}
    clean, damaged = (open_loader(wrap(d), tmp_path, batch_size, **options) for d in datasets)
    expected = []
    for step, epoch, ids, records in read_batches(clean):
        kept = [index for index, record in enumerate(records) if record[0] not in MALFORMED_IDS]
        expected.append((step, epoch, [ids[i] for i in kept], [records[i] for i in kept]))
    assert read_batches(damaged) == expected
    assert read_batches(damaged, len(expected) // 3) == expected[len(expected) // 3 :]


def test_failed_job_continues_from_its_cursor_and_reports_each_record(tmp_path, datasets, caplog):
    strict, skipping = (open_loader(datasets[1], tmp_path, skip_malformed=s) for s in (False, True))
    assert strict.get_fingerprint() == skipping.get_fingerprint()
    strict.start(0, None)
    values = []
    with pytest.raises(DataError, match="skip_malformed=True"):
        while True:
            values += strict.fetch_batch().records
    strict.close()
    skipping.start(len(values) // 7, strict.get_cursor())
    for _ in range(len(values) // 7, skipping.get_step_count()):
        values += skipping.fetch_batch().records
    skipping.close()
    assert sorted(values) == sorted(set(range(300)) - MALFORMED_IDS)
    reports = re.findall(r"skipped record id (\d+) in epoch 0: .*damaged', line (\d+)", caplog.text)
    assert sorted(reports) == sorted((str(index), str(index + 1)) for index in MALFORMED_IDS)


def test_skipped_document_has_no_tokens_also_after_a_resume(tmp_path, datasets):
    def tokenize(value):
        return [] if value in MALFORMED_IDS else [value] * 3

    clean, damaged = (
        open_loader(
            PackedDataset(dataset, 8, tokenize, pad_token=-1), tmp_path, skip_malformed=True
        )
        for dataset in datasets
    )
    cursor = None
    for batch in clean:
        damaged.start(batch.step, cursor)
        assert np.array_equal(damaged.fetch_batch().records, batch.records)
        cursor = damaged.get_cursor()
    assert damaged.get_step_count() == batch.step + 1 == 16
    damaged.close()


def test_changed_file_is_not_skipped(tmp_path, datasets):
    loader = open_loader(datasets[0], tmp_path, skip_malformed=True)
    (tmp_path / "clean").write_bytes(b"\xff" + (tmp_path / "clean").read_bytes()[1:])
    with pytest.raises(DataError, match="changed after it was indexed"):
        read_batches(loader)


def test_late_record_is_located_without_reading_the_file_again(tmp_path, caplog):
    content = (b'"%b"\n\n' % (b"x" * 1000)) * 3000 + b'"\xff"\n'
    (tmp_path / "a").write_bytes(content)
    loader = open_loader(JsonlDataset(tmp_path / "a"), tmp_path, 100, skip_malformed=True)
    with record_read_sizes() as sizes:
        read_batches(loader)
    assert sum(sizes) <= len(content)
    assert f"non-blank line 3001 (byte {len(content) - 4})" in caplog.text


@pytest.mark.parametrize("create_dataset", [ParquetDataset, ArrowDataset])
@pytest.mark.parametrize(
    ("data_type", "wrap"),
    [
        (pa.string(), str),
        (pa.large_string(), str),
        (pa.string_view(), str),
        (pa.dictionary("int32", "string"), str),
        (pa.list_(pa.struct({"content": pa.string()})), lambda text: [{"content": text}]),
        (pa.large_list(pa.list_(pa.string(), 1)), lambda text: [[text]]),
        (pa.map_(pa.int8(), pa.string()), lambda text: [(1, text)]),
    ],
)
def test_invalid_utf_8_in_a_table_affects_only_its_row(tmp_path, create_dataset, data_type, wrap):
    texts, path = ["first", "malformed", "last"], tmp_path / "shard"
    table = pa.table({"text": pa.array(map(wrap, texts), data_type)})
    if create_dataset is ParquetDataset:
        pq.write_table(table, path, compression="none", write_statistics=False)
    else:
        with pa.ipc.new_file(path, table.schema) as writer:
            writer.write_table(table)
    path.write_bytes(path.read_bytes().replace(b"malformed", b"mal\xfformed"))
    with pytest.raises(DataError, match="shard', row index 1: a string has invalid UTF-8"):
        read_values(create_dataset(path), tmp_path)
    assert (
        read_values(create_dataset(path), tmp_path, skip_malformed=True) == table.to_pylist()[::2]
    )
