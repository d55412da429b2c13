"""A matched directory is read whole, or refused by name."""

import json

import numpy as np
import pyarrow.parquet
import pytest

from stepmark.data import ArrowDataset, JsonlDataset, ParquetDataset
from stepmark.errors import DataError
from tests.unit.data.support import read_values, write_arrow, write_parquet


@pytest.fixture
def root(tmp_path):
    return tmp_path / "data"


def create_path(root, name):
    (root / name).parent.mkdir(parents=True, exist_ok=True)
    return root / name


def write_parquet_files(root, names):
    """File i has the record with id i."""
    for index, name in enumerate(names):
        write_parquet(create_path(root, name), np.array([index]))


def read_ids(dataset, root):
    return sorted(record["id"] for record in read_values(dataset, root.with_name("cache")))


@pytest.mark.parametrize("pattern", ["*.parquet", "*", "**/*.parquet", "202[345].parquet"])
def test_parquet_pattern_reads_files_and_directories(root, pattern):
    write_parquet_files(root, ["2023.parquet", "2024.parquet/a.parquet", "2025.parquet/b/0"])
    create_path(root, "2024.parquet/_SUCCESS").touch()
    assert read_ids(ParquetDataset(root / pattern), root) == [0, 1, 2]


@pytest.mark.parametrize(
    "name", ["000000_0", "a.parq", "a.parquet.gzip", "A.PARQUET", "_a.parquet"]
)
def test_parquet_directory_has_the_rows_that_pyarrow_reads(root, name):
    write_parquet_files(root, ["part-0.parquet", name, "_temporary/0/a.parquet", ".a.parquet"])
    expected = sorted(pyarrow.parquet.read_table(root)["id"].to_pylist())
    assert read_ids(ParquetDataset(root), root) == expected


def test_parquet_directory_skips_bookkeeping_and_refuses_other_files(root):
    write_parquet_files(root, ["_id=1/a.parquet", "lost+found/b.parquet", "b.parquet.tmp"])
    for name in ["README.md", "LICENSE", "dataset_infos.json", "_metadata", "x_$folder$"]:
        (root / name).write_text("text")
    assert read_ids(ParquetDataset(root), root) == [0]
    (root / "000000_0").write_bytes(bytes(100))
    with pytest.raises(DataError, match="000000_0' has no Parquet footer"):
        read_ids(ParquetDataset(root, columns=["id"]), root)


@pytest.mark.parametrize(("pattern", "expected"), [("*", [0]), ("_*", [1]), ("_old", [1])])
def test_wildcard_skips_bookkeeping_directories_unless_it_names_them(root, pattern, expected):
    write_parquet_files(root, ["new/a.parquet", "_old/a.parquet"])
    assert read_ids(ParquetDataset(root / pattern), root) == expected


def test_arrow_pattern_reads_files_and_saved_directories(root):
    name = "data-00000-of-00001.arrow"
    write_arrow(pyarrow.ipc.new_stream, create_path(root, "a"), np.array([0]))
    write_arrow(pyarrow.ipc.new_stream, create_path(root, f"b/{name}"), np.array([1]))
    (root / "b/state.json").write_text(json.dumps({"_data_files": [{"filename": name}]}))
    assert read_ids(ArrowDataset(root / "*"), root) == [0, 1]
    write_arrow(pyarrow.ipc.new_stream, create_path(root, "c/other.arrow"), np.array([2]))
    with pytest.raises(DataError, match=r"matches the directory '.*/c', but none of its files"):
        read_ids(ArrowDataset(root / "*", columns=["id"]), root)


@pytest.mark.parametrize("pattern", ["*/train.jsonl", "*/*.jsonl", "**/*.jsonl"])
def test_directory_that_a_format_cannot_read_is_refused(root, pattern):
    create_path(root, "a/train.jsonl").write_text('{"id": 0}')
    create_path(root, "b/train.jsonl/part-00000").write_text('{"id": 1}')
    with pytest.raises(DataError, match=r"matches the directory '.*/b/train\.jsonl'"):
        read_ids(JsonlDataset(root / pattern), root)


@pytest.mark.parametrize("patterns", [["**"], ["*", "b/*"]])
def test_directory_that_is_empty_or_has_matched_files_is_accepted(root, patterns):
    create_path(root, "a.jsonl").write_text('{"id": 0}')
    create_path(root, "b/b.jsonl").write_text('{"id": 1}')
    create_path(root, "empty/.keep").touch()
    assert read_ids(JsonlDataset([root / pattern for pattern in patterns]), root) == [0, 1]


def test_underscore_above_a_matched_directory_is_no_bookkeeping(root):
    write_parquet_files(root, ["x/train/a.parquet", "_y/train/a.parquet"])
    assert read_ids(ParquetDataset(root / "*/train"), root) == [0, 1]


def test_parquet_directory_beside_files_may_have_its_own_pattern(root):
    write_parquet_files(root, ["a.parquet", "sub/b.parquet"])
    assert read_ids(ParquetDataset([root / "*", root / "sub/*"]), root) == [0, 1]


@pytest.mark.parametrize("pattern", ["*/*", "**/*.parquet", "*/**/*"])
def test_wildcards_skip_the_uncommitted_output_of_spark(root, monkeypatch, pattern):
    write_parquet_files(root, ["day=1/a.parquet", "_temporary/0/task/day=1/a.parquet"])
    assert read_ids(ParquetDataset(root / pattern), root) == [0]
    assert read_ids(ParquetDataset(root / "_*/**/*.parquet"), root) == [1]
    monkeypatch.setenv("STEPMARK_RULES_VERSION", "1")
    assert read_ids(ParquetDataset(root / "**/*.parquet"), root) == [0, 1]
