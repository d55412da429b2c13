"""A transform, a mix and a tokenizer get rows, whatever the form of a dataset's result."""

import gzip
import io
from contextlib import closing
from dataclasses import replace
from operator import itemgetter

import numpy as np
import pandas
import polars
import pyarrow
import pytest

from stepmark.compatibility import zstd
from stepmark.data import BinaryDataset, GeneratedDataset, Loader, MixedDataset, PackedDataset
from stepmark.data.skipping import create_malformed_error
from stepmark.errors import DataError
from tests.unit.data.support import create_context, read_values

RECORD_COUNT = 8
TABLE_TYPES = [dict, pandas.DataFrame, polars.DataFrame, pyarrow.table, pyarrow.record_batch]
ROWS = [{"price": index, "depth": index + 10} for index in range(RECORD_COUNT)]


def create_dataset(generate):
    return GeneratedDataset(generate, record_count=RECORD_COUNT)


def create_table_dataset(create_table):
    return create_dataset(lambda ids: create_table({"price": ids, "depth": ids + 10}))


def read_all(dataset, batch_size, **options):
    loader = Loader(dataset, batch_size, shuffle=False, **options)
    return [record for batch in loader for record in batch.records]


def list_pairs(ids):
    return [(index, index + 10) for index in ids.tolist()]


def return_record(record, rng):
    return record


@pytest.mark.parametrize("batch_size", [2, 3])
@pytest.mark.parametrize("create_table", TABLE_TYPES)
def test_transform_gets_the_rows_of_a_table(create_table, batch_size):
    assert read_all(create_table_dataset(create_table), batch_size, transform=return_record) == ROWS


@pytest.mark.parametrize("batch_size", [1, 2, 3])
@pytest.mark.parametrize(
    "generate",
    [
        lambda ids: (ids, ids + 10),
        lambda ids: tuple(list_pairs(ids)),
        lambda ids: tuple(zip(*list_pairs(ids), strict=True)),
        lambda ids: tuple(map(list, zip(*list_pairs(ids), strict=True))),
    ],
    ids=["columns", "records", "zipped tuples", "zipped lists"],
)
def test_transform_gets_the_rows_of_a_tuple(generate, batch_size):
    records = read_all(create_dataset(generate), batch_size, transform=return_record)
    expected = list_pairs(np.arange(RECORD_COUNT))
    assert records == expected
    mix = MixedDataset([create_dataset(generate)] * 2, [1, 1])
    assert read_all(mix, 2 * batch_size, transform=return_record)[:16:2] == expected


@pytest.mark.parametrize("batch_size", [1, 2, 3])
def test_transform_gets_the_rows_of_nested_columns(batch_size):
    def generate(ids):
        return {"text": tuple(f"r{index}" for index in ids), "pair": (ids, ids + 10), "id": (ids,)}

    assert read_all(create_dataset(generate), batch_size, transform=return_record) == [
        {"text": f"r{index}", "pair": (index, index + 10), "id": (index,)}
        for index in range(RECORD_COUNT)
    ]


def test_transform_gets_the_rows_of_itemgetter():
    rows = list_pairs(np.arange(RECORD_COUNT))
    dataset = create_dataset(lambda ids: itemgetter(*ids)(rows))
    assert read_all(dataset, 2, transform=return_record) == rows


@pytest.mark.parametrize("malformed_id", [2, 3])
def test_sample_of_a_tuple_skips_a_malformed_record(malformed_id):
    def generate(ids):
        if malformed_id in ids:
            raise create_malformed_error("invalid JSON")
        return ids, ids + 10

    records = read_all(create_dataset(generate), 2, transform=return_record, skip_malformed=True)
    assert records == list_pairs(np.delete(np.arange(RECORD_COUNT), malformed_id))


def test_job_of_version_1_reads_no_sample(monkeypatch):
    """A dataset may draw from a global generator in each call."""
    monkeypatch.setenv("STEPMARK_RULES_VERSION", "1")
    calls = []
    dataset = create_dataset(lambda ids: calls.extend(ids.tolist()) or (ids, ids))
    list(Loader(MixedDataset([dataset] * 2, [1, 1]), 4, prefetch=0))
    assert sorted(calls) == sorted([*range(RECORD_COUNT)] * 2)


@pytest.mark.parametrize("create_table", TABLE_TYPES[1:])
def test_mix_and_tokenizer_get_the_rows_of_a_table(create_table):
    dataset = create_table_dataset(create_table)
    records = read_all(MixedDataset([dataset, dataset], [1, 1]), 4)
    assert records == [row for row in ROWS for _ in range(2)]
    packed = PackedDataset(dataset, 2, lambda row: [row["price"], row["depth"]], pad_token=0)
    assert np.array(read_all(packed, 4)).tolist() == [list(row.values()) for row in ROWS]


def test_table_with_a_repeated_column_name_is_refused():
    dataset = create_dataset(lambda ids: pyarrow.table([ids, ids], ["a", "a"]))
    with pytest.raises(DataError, match="repeats a column name"):
        read_all(dataset, 2, transform=return_record)


def test_mix_keeps_masks():
    masked = create_dataset(lambda ids: np.ma.masked_equal(ids, 1))
    mix = MixedDataset([masked, create_dataset(lambda ids: ids)], [1, 1])
    records = next(iter(Loader(mix, 6, shuffle=False))).records
    assert (records.tolist(), records.fill_value) == ([0, 0, None, 1, 2, 2], 1)


def add_npy_header(data):
    np.save(stream := io.BytesIO(), np.frombuffer(data, np.uint8))
    return stream.getvalue()


@pytest.mark.parametrize(
    ("kind", "encode"), [("gzip", gzip.compress), ("zstd", zstd.compress), ("npy", add_npy_header)]
)
def test_binary_dataset_refuses_an_encoded_file(tmp_path, kind, encode):
    (tmp_path / "tokens.bin").write_bytes(encode(bytes(range(256))))
    with pytest.raises(DataError, match=f"tokens.bin' is a .?{kind} file"):
        read_values(BinaryDataset(tmp_path / "tokens.bin", 4, drop_remainder=True), tmp_path)


def test_binary_records_may_start_like_gzip(tmp_path):
    tokens = np.array([0x8B1F, 8, *np.random.default_rng(0).integers(50257, size=998)], "<u2")
    tokens.tofile(tmp_path / "tokens.bin")
    records = read_values(BinaryDataset(tmp_path / "tokens.bin", 20, dtype="<u2"), tmp_path)
    assert np.concatenate(records).tolist() == tokens.tolist()


@pytest.mark.parametrize("length", [0, 2])
def test_packed_resume_cuts_no_tokens_off_the_next_document(length):
    def open_loader(first_length):
        documents = [list(range(first_length)), list(range(100, 108))]
        dataset = GeneratedDataset(lambda ids: [documents[i] for i in ids], record_count=2)
        loader = Loader(PackedDataset(dataset, 4, pad_token=-1), 1, shuffle=False)
        loader.open(replace(create_context(""), is_input_changed=True))
        return loader

    with closing(open_loader(6)) as original, closing(open_loader(length)) as changed:
        original.start(0, None)
        original.fetch_batch()
        changed.start(1, original.get_cursor())
        assert changed.fetch_batch().records.tolist() == [[100, 101, 102, 103]]
