"""Paths and links never add, omit or substitute a shard."""

import os

import pytest

from stepmark.data import JsonlDataset
from stepmark.errors import DataError
from tests.unit.data.support import FORMATS, read_values, simulate_process_restart, write_dataset


@pytest.fixture
def root(tmp_path):
    for value in (1, 2):
        (tmp_path / f"data/v{value}/train").mkdir(parents=True)
        (tmp_path / f"data/v{value}/train/part.jsonl").write_text(str(value))
    return tmp_path / "data"


@pytest.mark.parametrize("scheme", ["", "file://"])
@pytest.mark.parametrize("pattern", ["*/train/part.jsonl", "*/*/*.jsonl", "**/part.jsonl"])
@pytest.mark.parametrize("link", ["v3", "v3/train", "v3/train/part.jsonl"])
def test_dangling_link_is_an_error(tmp_path, root, scheme, pattern, link):
    (root / link).parent.mkdir(parents=True, exist_ok=True)
    (root / link).symlink_to("unmounted")
    with pytest.raises(DataError, match=f"{link}' is a symbolic link to 'unmounted'"):
        read_values(JsonlDataset(f"{scheme}{root}/{pattern}"), tmp_path)


def test_links_that_the_pattern_cannot_match_are_ignored(tmp_path, root):
    (root / "notes").symlink_to("missing")
    (root / "v3").symlink_to("v1/train/part.jsonl")
    assert read_values(JsonlDataset(root / "v*/**/*.jsonl"), tmp_path) == [1, 2]


@pytest.mark.parametrize(
    ("link", "target", "message"),
    [
        ("latest", "v1", "one file twice"),
        ("latest.jsonl", "v1/train/part.jsonl", "one file twice"),
        ("v1/parent", "..", "its own parent"),
        ("loop", "loop", "levels of symbolic links"),
    ],
)
def test_link_never_repeats_a_shard(tmp_path, root, link, target, message):
    (root / link).symlink_to(target)
    with pytest.raises(DataError, match=message) as error:
        read_values(JsonlDataset(root / "**/*.jsonl"), tmp_path)
    assert link in str(error.value)


@pytest.mark.parametrize("second", ["v1/train/part.jsonl", "*/*/*", "v2/../v1/./train/part.jsonl"])
def test_file_that_is_listed_twice_is_rejected(tmp_path, root, second):
    with pytest.raises(DataError, match=r"one file twice.*v1/train/part\.jsonl"):
        read_values(JsonlDataset([root / "v1/train/part.jsonl", f"{root}/{second}"]), tmp_path)


@pytest.mark.parametrize("directory", ["link", "lin*"])
def test_parent_of_a_link_is_the_parent_of_its_target(tmp_path, root, directory):
    (root / "link").symlink_to("v2/train")
    (root / "a.jsonl").write_text("3")
    (root / "v2/a.jsonl").write_text("4")
    assert read_values(JsonlDataset(root / directory / "../a.jsonl"), tmp_path) == [4]


@pytest.mark.parametrize("suffix", FORMATS)
def test_names_need_not_be_utf8(tmp_path, suffix):
    name = os.fsdecode("café".encode("latin-1"))
    (tmp_path / name).mkdir()
    write_dataset(tmp_path, suffix, [3])
    path = (tmp_path / f"0.{suffix}").rename(tmp_path / name / f"{name}.{suffix}")
    _, create_dataset, get_id = FORMATS[suffix]
    for pattern in (path, path, path.parent / "*"):
        simulate_process_restart()
        assert list(map(get_id, read_values(create_dataset(pattern), tmp_path))) == [0, 1, 2]


@pytest.mark.parametrize("suffix", FORMATS)
def test_only_a_shard_without_records_may_have_two_links(tmp_path, suffix):
    dataset = write_dataset(tmp_path, suffix, [0, 3])
    for name in "ab":
        (tmp_path / f"{name}.{suffix}").symlink_to(f"0.{suffix}")
    assert len(read_values(dataset, tmp_path)) == 3
    (tmp_path / f"c.{suffix}").symlink_to(f"1.{suffix}")
    simulate_process_restart()
    with pytest.raises(DataError, match="one file twice"):
        read_values(dataset, tmp_path)
