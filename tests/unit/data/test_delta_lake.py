"""A Parquet directory that has the log of a Delta Lake table."""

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
