"""A Parquet directory that has the log of a Delta Lake, Hudi or Iceberg table."""

import contextlib
import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from stepmark.data import ParquetDataset
from stepmark.errors import DataError
from tests.unit.data.support import read_values


@pytest.fixture(params=["", "local://"])
def root(tmp_path, request):
    for name in ("table/_delta_log", "table/day=1", "other"):
        (tmp_path / name).mkdir(parents=True)
    for name, ids in [("table/day=1/old", [0]), ("table/day=1/new", [1]), ("other/0", [2])]:
        pq.write_table(pa.table({"id": ids}), tmp_path / f"{name}.parquet")
    for version, (action, name) in enumerate([("add", "old"), ("remove", "old"), ("add", "new")]):
        commit = json.dumps({action: {"path": f"day=1/{name}.parquet", "dataChange": True}})
        (tmp_path / f"table/_delta_log/{version:020}.json").write_text(commit)
    return f"{request.param}{tmp_path}"


@pytest.mark.parametrize(
    "pattern", ["table", "table/*/*.parquet", "**/*.parquet", "table/day=1", "table/day=1/*"]
)
def test_pattern_in_a_delta_lake_table_is_refused(tmp_path, root, pattern):
    with pytest.raises(DataError, match=r"table/_delta_log/' is the log.*file_uris"):
        read_values(ParquetDataset(f"{root}/{pattern}"), tmp_path / "cache")


def test_current_files_and_other_directories_are_read(tmp_path, root):
    dataset = ParquetDataset([f"{root}/table/day=1/new.parquet"])
    assert read_values(dataset, tmp_path / "cache") == [{"id": 1, "day": 1}]
    assert read_values(ParquetDataset(f"{root}/other"), tmp_path / "cache") == [{"id": 2}]


@pytest.mark.parametrize("prefix", ["", "ab/"])
def test_listed_files_of_a_table_with_deletion_vectors_are_refused(tmp_path, root, prefix):
    path = tmp_path / f"table/{prefix}deletion_vector_61d16c75-6994-46b7-a15b-8b538852e50e.bin"
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(b"\1")
    with pytest.raises(DataError, match="has deletion vectors"):
        read_values(ParquetDataset([f"{root}/table/day=1/new.parquet"]), tmp_path / "cache")


@pytest.mark.parametrize(
    ("log", "table"),
    [
        ("metadata/00000-ef639438.metadata.json", "an Iceberg"),
        ("data/.hoodie/hoodie.properties", "a Hudi"),
        ("metadata/labels.json", None),
    ],
)
def test_pattern_in_another_kind_of_table_is_refused(tmp_path, log, table):
    for path in (tmp_path / "table" / log, shard := tmp_path / "table/data/0.parquet"):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()
    pq.write_table(pa.table({"id": [1]}), shard)
    paths = shard.parent
    if table:
        with pytest.raises(DataError, match=f"is the log of {table} table"):
            read_values(ParquetDataset(paths), tmp_path / "cache")
        paths = [shard]
    assert read_values(ParquetDataset(paths), tmp_path / "cache") == [{"id": 1}]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="table_logs_ignored")
def test_row_that_an_inline_deletion_vector_deletes_is_not_read(tmp_path, root):
    vector = {"storageType": "i", "pathOrInlineDv": "", "sizeInBytes": 34, "cardinality": 1}
    commit = {"add": {"path": "day=1/new.parquet", "dataChange": True, "deletionVector": vector}}
    (tmp_path / f"table/_delta_log/{3:020}.json").write_text(json.dumps(commit))
    with contextlib.suppress(DataError):
        dataset = ParquetDataset([f"{root}/table/day=1/new.parquet"])
        assert read_values(dataset, tmp_path / "cache") == []
