"""A Parquet directory that has the log of a Delta Lake table."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from stepmark.data import ParquetDataset
from tests.unit.data.support import create_context


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="delta_lake_removed_files_read")
def test_removed_file_of_a_delta_lake_table_is_omitted(tmp_path):
    (log_directory := tmp_path / "table/_delta_log").mkdir(parents=True)
    for name, row_count in (("old", 2), ("new", 3)):
        pq.write_table(pa.table({"id": range(row_count)}), tmp_path / f"table/{name}.parquet")
    for version, (action, name) in enumerate([("add", "old"), ("remove", "old"), ("add", "new")]):
        commit = json.dumps({action: {"path": f"{name}.parquet", "dataChange": True}})
        (log_directory / f"{version:020}.json").write_text(commit)
    dataset = ParquetDataset(tmp_path / "table")
    dataset.open(create_context(tmp_path / "cache"))
    assert dataset.get_shard_sizes() == [3]
