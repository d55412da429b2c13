"""Directories that Hugging Face's save_to_disk has written."""

import datasets
import pytest

from stepmark.data import ArrowDataset
from stepmark.errors import DataError
from tests.unit.data.support import read_values, simulate_process_restart


def save_rows(directory, row_count, shard_count):
    dataset = datasets.Dataset.from_dict({"id": range(row_count)})
    dataset.save_to_disk(directory, num_shards=shard_count)


@pytest.mark.parametrize("prefix", ["", "memory://"])
def test_shards_of_an_earlier_save_are_not_read(tmp_path, prefix):
    directory = f"{prefix}{tmp_path}/train"
    for row_count, shard_count in [(40, 4), (20, 2)]:
        save_rows(directory, row_count, shard_count)
        simulate_process_restart()
        records = read_values(ArrowDataset(directory), tmp_path)
        assert records == [{"id": index} for index in range(row_count)]


@pytest.mark.parametrize(
    ("deleted", "message"),
    [
        ("data-00002-*", "second' lacks the shard 'data-00002-of-00004.arrow'"),
        ("data-*", "second' lacks the shard 'data-00000-of-00004.arrow'"),
        ("state.json", "second' has no state.json"),
    ],
)
def test_incomplete_directory_is_refused(tmp_path, deleted, message):
    for name in ("first", "second"):
        save_rows(tmp_path / "splits" / name, 40, 4)
    for path in tmp_path.glob(f"splits/second/{deleted}"):
        path.unlink()
    for pattern in ("splits/second", "splits/*"):
        with pytest.raises(DataError, match=message):
            read_values(ArrowDataset(tmp_path / pattern), tmp_path)


def test_advised_pattern_reads_the_remaining_shards(tmp_path):
    save_rows(tmp_path, 40, 4)
    (tmp_path / "data-00003-of-00004.arrow").unlink()
    with pytest.raises(DataError) as error:
        ArrowDataset(tmp_path).get_shard_sizes()
    assert ArrowDataset(str(error.value).split("'")[-2]).get_shard_sizes() == [10, 10, 10]


@pytest.mark.parametrize("content", [b"", b"{}", b'{"_data_files": [{"filename": "\xff"}]}'])
def test_damaged_state_file_is_named(tmp_path, content):
    save_rows(tmp_path, 4, 2)
    (tmp_path / "state.json").write_bytes(content)
    with pytest.raises(DataError, match=r"cannot parse '.*/state\.json'"):
        ArrowDataset(tmp_path).get_shard_sizes()


def test_root_of_a_dataset_dict_is_refused_with_its_splits(tmp_path):
    split = datasets.Dataset.from_dict({"id": range(5)})
    datasets.DatasetDict(train=split, validation=split.select([0])).save_to_disk(tmp_path / "saved")
    with pytest.raises(
        DataError, match=r"DatasetDict with the splits \['train', 'validation'\]"
    ) as error:
        ArrowDataset(tmp_path / "saved").get_shard_sizes()
    assert ArrowDataset(str(error.value).split("'")[-2]).get_shard_sizes() == [1]
