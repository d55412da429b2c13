"""Parquet as the common libraries write it."""

import datetime
import decimal
import subprocess
import sys
import uuid
from unittest import mock

import duckdb
import numpy as np
import polars
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from stepmark.data import ParquetDataset
from stepmark.data.files.shard_files import ShardFiles
from stepmark.data.formats import parquet
from stepmark.errors import DataError
from tests.unit.data.support import (
    open_loader,
    read_batches,
    read_values,
    resume_loader,
    simulate_process_restart,
)

ROWS = [
    {
        "id": index,
        "text": None if index % 7 == 0 else f"é{index}",
        "label": ["007", "a/b c%=", "", None][index % 4],
        "year": 2020 + index % 2,
        "day": datetime.date(2024, 1, 1 + index % 2),
        "is_valid": index % 2 == 0,
        "score": index % 2 / 2,
        "time": datetime.datetime(2024, 1, 1, index % 2),
        "price": decimal.Decimal(f"1.{index:02}"),
        "image": {"bytes": bytes([index]), "path": str(index)},
        "messages": [{"role": "user", "tokens": [index, 1]}] * (index % 3),
    }
    for index in range(60)
]


def write_with_pyarrow(table, path, partition=None):
    if partition:
        pq.write_to_dataset(table, path, partition)
    else:
        pq.write_table(table, path, row_group_size=5)


def write_with_pandas(table, path, partition=None):
    table.to_pandas().to_parquet(path, partition_cols=partition)


def write_with_polars(table, path, partition=None):
    polars.from_arrow(table).write_parquet(path, partition_by=partition, row_group_size=5)


def write_with_duckdb(table, path, partition=None):
    duckdb.from_arrow(table).write_parquet(str(path), partition_by=partition)


def write_with_datasets(table, path):
    import datasets

    datasets.Dataset(table).to_parquet(path, batch_size=5)


PARTITION_WRITERS = [write_with_pyarrow, write_with_pandas, write_with_polars, write_with_duckdb]


def write_shards(directory, *columns):
    for index, shard in enumerate(columns):
        pq.write_table(pa.table(shard), directory / f"{index}.parquet", row_group_size=1)
    return ParquetDataset(directory)


@pytest.mark.parametrize("columns", [None, ["messages", "id"]])
def test_shards_of_all_writers_form_one_dataset(tmp_path, monkeypatch, columns):
    monkeypatch.setattr(parquet, "_MAX_GAP_BYTES", 0)
    table = pa.Table.from_pylist(ROWS)
    for index, write in enumerate([*PARTITION_WRITERS, write_with_datasets]):
        names = table.column_names[index:] + table.column_names[:index]
        write(table.slice(12 * index, 12).select(names), tmp_path / f"{index}.parquet")
    expected = [{name: row[name] for name in columns or row} for row in ROWS]
    assert repr(read_values(ParquetDataset(tmp_path, columns), tmp_path)) == repr(expected)


@pytest.mark.parametrize("write", PARTITION_WRITERS)
def test_partition_columns_keep_their_values(tmp_path, write):
    root = tmp_path / "rate=1" / "data"
    root.parent.mkdir()
    write(pa.Table.from_pylist(ROWS), root, ["year", "label", "day", "is_valid", "score", "time"])
    for paths, expected in [
        (root, ROWS),
        (root / "**/*.parquet", ROWS),
        (list(root.glob("year=2020/**/*.parquet")), ROWS[::2]),
    ]:
        records = read_values(ParquetDataset(paths), tmp_path)
        assert sorted(records, key=lambda row: row["id"]) == expected
    records = read_values(ParquetDataset(root, ["year"]), tmp_path)
    assert records == [{"year": 2020}] * 30 + [{"year": 2021}] * 30


@pytest.mark.parametrize(
    ("write", "types"), [(write_with_pandas, None), (write_with_pyarrow, {"zip": "string"})]
)
def test_numeric_partition_strings_stay_strings(tmp_path, write, types):
    write(pa.table({"id": [1], "zip": ["10115"]}), tmp_path / "data", ["zip"])
    dataset = ParquetDataset(tmp_path / "data", partition_types=types)
    assert read_values(dataset, tmp_path) == [{"id": 1, "zip": "10115"}]


def test_partition_value_enters_the_fingerprint(tmp_path):
    write_with_pyarrow(pa.table({"id": [1], "label": ["a"]}), tmp_path, ["label"])
    original = open_loader(ParquetDataset(tmp_path), tmp_path / ".cache").get_fingerprint()
    (tmp_path / "label=a").rename(tmp_path / "label=b")
    simulate_process_restart()
    assert open_loader(ParquetDataset(tmp_path), tmp_path / ".cache").get_fingerprint() != original


@pytest.mark.parametrize("compression", ["none", "snappy", "gzip", "brotli", "lz4", "zstd"])
@pytest.mark.parametrize("page_version", ["1.0", "2.0"])
def test_codecs_and_types_give_the_values_of_pyarrow(tmp_path, compression, page_version):
    arrays = [
        pa.array(["a" * 20, None], pa.string_view()),
        pa.array([[b"a"], None], pa.list_(pa.binary_view())),
        pa.array([["a"], ["b"]], pa.list_(pa.dictionary("int8", "string"))),
        pa.array([[("a", 1)], None], pa.map_(pa.string(), pa.int8())),
        pa.array([[1, 2], [3, 4]], pa.list_(pa.float32(), 2)),
        pa.array([2**64 - 1, 0], pa.uint64()),
        pa.array([1001, None], pa.timestamp("ns", "Europe/Paris")),
        pa.array([1, None], pa.duration("s")),
        pa.array([uuid.UUID(int=1).bytes, None], pa.uuid()),
        pa.FixedShapeTensorArray.from_numpy_ndarray(np.ones((2, 2, 2))),
        pa.nulls(2),
    ]
    table = pa.table({str(index): array for index, array in enumerate(arrays)})
    path = tmp_path / "a.parquet"
    pq.write_table(table, path, 1, compression=compression, data_page_version=page_version)
    assert read_values(ParquetDataset(path), tmp_path) == table.to_pylist()


def test_logical_types_of_duckdb_are_kept(tmp_path):
    key = uuid.UUID(int=1)
    relation = duckdb.sql(f"select ['{key}'::uuid] as keys, '[1]'::json as body")
    relation.write_parquet(str(tmp_path / "a.parquet"))
    assert read_values(ParquetDataset(tmp_path), tmp_path) == [{"keys": [key], "body": "[1]"}]


def test_shards_may_encode_a_column_differently(tmp_path):
    values = [None, [], ["a"], ["b"], ["c"]]
    types = [
        pa.null(),
        pa.list_(pa.null()),
        pa.list_(pa.field("word", pa.string(), nullable=False)),
        pa.large_list(pa.large_string()),
        pa.list_(pa.string_view()),
    ]
    for index, (value, data_type) in enumerate(zip(values, types, strict=True)):
        table = pa.table({"words": pa.array([value], data_type)})
        pq.write_table(table, tmp_path / f"{index}.parquet", use_compliant_nested_type=False)
    assert read_values(ParquetDataset(tmp_path), tmp_path) == [{"words": value} for value in values]


def test_struct_fields_are_matched_by_name(tmp_path):
    dataset = write_shards(tmp_path, {"point": [{"x": 1, "y": 2}]}, {"point": [{"y": 2, "x": 1}]})
    assert read_values(dataset, tmp_path) == [{"point": {"x": 1, "y": 2}}] * 2


@pytest.mark.parametrize(
    ("difference", "message"),
    [
        ({"last": [{"x": "a"}]}, r"'last' has type 'struct<x: string>' in .*1\.parquet.*x: int64"),
        ({"last": [{"x": 1, "y": 1}]}, r"'last' has type 'struct<x: int64, y: int64>'"),
        ({}, r"1\.parquet' and .*0\.parquet' has the columns \['last'\]"),
    ],
)
def test_schema_difference_is_named(tmp_path, difference, message):
    common = {f"column_{index}": [index] for index in range(50)}
    dataset = write_shards(tmp_path, common | {"last": [{"x": 1}]}, common | difference)
    with pytest.raises(DataError, match=message):
        open_loader(dataset, tmp_path)


def test_nanoseconds_are_kept_without_pandas(tmp_path):
    columns = {
        "timestamp": pa.array([1001], pa.timestamp("ns")),
        "durations": pa.array([[1002]], pa.list_(pa.duration("ns"))),
        "time": pa.array([1003], pa.time64("ns")),
    }
    write_shards(tmp_path, columns)
    (tmp_path / "pandas.py").write_text("raise ImportError")
    program = (
        "import sys; sys.path.insert(0, sys.argv[1]); from tests.unit.data.support import *;"
        "print(read_values(ParquetDataset(sys.argv[1]), sys.argv[1]))"
    )
    output = subprocess.check_output([sys.executable, "-c", program, tmp_path], text=True)
    expected = {
        "timestamp": np.datetime64(1001, "ns"),
        "durations": [np.timedelta64(1002, "ns")],
        "time": np.timedelta64(1003, "ns"),
    }
    assert output.strip() == repr([expected])


def test_large_row_groups_are_not_joined(tmp_path, monkeypatch):
    monkeypatch.setattr(parquet.tables, "LARGE_BLOCK_BYTES", 1000)
    texts = [np.random.default_rng(index).bytes(1 + index % 3 // 2 * 2000) for index in range(20)]
    records = read_values(write_shards(tmp_path, {"text": texts}), tmp_path)
    assert [record["text"] for record in records] == texts


def test_fingerprint_that_covers_the_gaps_between_columns_resumes(tmp_path, monkeypatch):
    write_shards(tmp_path, {"a": [1], "gap": [np.random.default_rng(0).bytes(9000)], "b": [2]})
    with mock.patch.object(parquet, "_MAX_GAP_BYTES", 2**31):
        saved = open_loader(
            ParquetDataset(tmp_path, ["a", "b"]), tmp_path / ".old"
        ).get_fingerprint()
    dataset = ParquetDataset(tmp_path, ["a", "b"])
    assert open_loader(dataset, tmp_path / ".cache").get_fingerprint() != saved
    loader = resume_loader(dataset, tmp_path / ".cache", saved)
    assert loader.get_fingerprint() == saved
    assert read_batches(loader)[0][3] == [{"a": 1, "b": 2}]


def test_job_that_started_without_partition_columns_resumes_without_them(tmp_path):
    for name in ("plain", "label=cat"):
        (tmp_path / name).mkdir()
        pq.write_table(pa.table({"a": [1]}), tmp_path / name / "part.parquet")
    saved = open_loader(ParquetDataset(tmp_path / "plain"), tmp_path).get_fingerprint()
    dataset = ParquetDataset(tmp_path / "label=cat")
    assert open_loader(dataset, tmp_path).get_fingerprint() != saved
    loader = resume_loader(dataset, tmp_path, saved)
    assert loader.get_fingerprint() == saved
    assert read_batches(loader)[0][3] == [{"a": 1}]


def test_window_has_64_bit_offsets(tmp_path, monkeypatch):
    """With 32-bit offsets, a window with over 2 GiB of strings overflows."""
    dataset = write_shards(tmp_path, {"text": ["a"], "images": [[b"a"]]})
    monkeypatch.setattr(parquet.tables, "_convert_rows", lambda table: [table.schema.types])
    assert read_values(dataset, tmp_path) == [[pa.large_string(), pa.large_list(pa.large_binary())]]


def test_only_selected_columns_are_read_and_footers_are_parsed_once(tmp_path, monkeypatch):
    values = np.random.default_rng(0).random((50, 4000))
    table = pa.table({str(index): column for index, column in enumerate(values)})
    for index in range(3):
        pq.write_table(table, tmp_path / f"{index}.parquet", row_group_size=1000)
    read_ranges = mock.create_autospec(ShardFiles.read_ranges, side_effect=ShardFiles.read_ranges)
    monkeypatch.setattr(ShardFiles, "read_ranges", read_ranges)
    loader = open_loader(ParquetDataset(tmp_path, ["0", "49"]), tmp_path, 500, shuffle_blocks=1)
    with mock.patch.object(parquet, "parse_footer", wraps=parquet.parse_footer) as parse_footer:
        read_batches(loader)
    assert parse_footer.call_count == 1
    byte_count = sum(length for call in read_ranges.call_args_list for _, length in call.args[2])
    assert byte_count < 3 * table.nbytes / 5
