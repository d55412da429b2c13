"""A Parquet directory that has the log of a Delta Lake, Hudi or Iceberg table."""

import gzip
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


VECTOR = {"storageType": "i", "pathOrInlineDv": "", "sizeInBytes": 34, "cardinality": 1}


def write_delta_log(directory, storage, action):
    """Store `action` as version 3. A checkpoint replaces the earlier commits."""
    name = f"{3:020}.checkpoint"
    if storage == "commit":
        (directory / f"{3:020}.json").write_text(json.dumps(action))
        return
    (directory / "_last_checkpoint").write_text(json.dumps({"version": 3, "size": 1}))
    path = directory / f"{name}.parquet"
    if storage == "sidecar":
        (directory / f"{name}.80a083e8.json").write_text(
            '{"sidecar": {"path": "016ae953.parquet"}}'
        )
        (path := directory / "_sidecars/016ae953.parquet").parent.mkdir()
    pq.write_table(pa.Table.from_pylist([action]), path)


@pytest.mark.parametrize("storage", ["commit", "checkpoint", "sidecar"])
def test_row_that_an_inline_deletion_vector_deletes_is_not_read(tmp_path, root, storage):
    action = {"add": {"path": "day=1/n%65w.parquet", "dataChange": True, "deletionVector": VECTOR}}
    write_delta_log(tmp_path / "table/_delta_log", storage, action)
    with pytest.raises(DataError, match="has deletion vectors"):
        read_values(ParquetDataset([f"{root}/table/day=1/new.parquet"]), tmp_path / "cache")
    other = ParquetDataset([f"{root}/table/day=1/old.parquet"])
    assert read_values(other, tmp_path / "cache") == [{"id": 0, "day": 1}]


def test_checkpoint_without_the_column_of_deletion_vectors_is_accepted(tmp_path, root):
    write_delta_log(tmp_path / "table/_delta_log", "checkpoint", {"add": {"path": "new.parquet"}})
    dataset = ParquetDataset([f"{root}/table/day=1/new.parquet"])
    assert read_values(dataset, tmp_path / "cache") == [{"id": 1, "day": 1}]


def test_damaged_log_is_named(tmp_path, root):
    (tmp_path / f"table/_delta_log/{3:020}.json").write_text('{"add": ')
    with pytest.raises(DataError, match=r"03\.json' cannot be parsed"):
        read_values(ParquetDataset([f"{root}/table/day=1/new.parquet"]), tmp_path / "cache")


@pytest.mark.parametrize("name", ["v{}.metadata.json", "{:05}-ef639438.gz.metadata.json"])
@pytest.mark.parametrize("counts", [(0, 1), (1, 0)])
def test_iceberg_table_is_refused_while_it_has_delete_files(tmp_path, name, counts):
    for directory in ("data", "metadata"):
        (tmp_path / directory).mkdir()
    pq.write_table(pa.table({"id": [1]}), shard := tmp_path / "data/0.parquet")
    for version, count in enumerate(counts, 9):
        snapshot = {"summary": {"operation": "delete", "total-delete-files": str(count)}}
        content = json.dumps({"snapshots": [snapshot]}, indent=2).encode()
        path = tmp_path / "metadata" / name.format(version)
        path.write_bytes(gzip.compress(content) if ".gz" in name else content)
    if counts[-1]:
        with pytest.raises(DataError, match=r"Iceberg table .* has delete files"):
            read_values(ParquetDataset([shard]), tmp_path / "cache")
    else:
        assert read_values(ParquetDataset([shard]), tmp_path / "cache") == [{"id": 1}]


@pytest.mark.parametrize(
    ("log", "is_refused"),
    [
        (".5f3a-0_20240101.log.1_0-9-8", True),
        (".5f3a-0_20240101.log.1_0-9-8.cdc", False),
        (".77b1-0_20240101.log.1_0-9-8", False),
    ],
)
def test_hudi_file_is_refused_if_its_group_has_a_log(tmp_path, log, is_refused):
    (directory := tmp_path / "2024/01").mkdir(parents=True)
    pq.write_table(pa.table({"id": [1]}), shard := directory / "5f3a-0_0-1-2_20240101.parquet")
    (directory / log).touch()
    if is_refused:
        with pytest.raises(DataError, match=r"Hudi table .* has log files"):
            read_values(ParquetDataset([shard]), tmp_path / "cache")
    else:
        assert read_values(ParquetDataset([shard]), tmp_path / "cache") == [{"id": 1}]
