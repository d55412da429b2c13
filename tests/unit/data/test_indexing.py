"""Building, sharing, caching and invalidating the shard index."""

import os
import shutil

import pytest

from stepmark.data import JsonlDataset, Loader
from stepmark.data.index.shard_index import load_changes
from stepmark.errors import DataError, MismatchError, UsageError
from tests.unit.data.support import (
    ThreadGroup,
    open_loader,
    read_batches,
    read_records,
    simulate_process_restart,
    write_jsonl_shards,
)

SHARD_SIZES = [5, 0, 300, 1, 20, 20, 20]


@pytest.fixture
def pattern(tmp_path):
    return write_jsonl_shards(tmp_path / "data", SHARD_SIZES)


@pytest.fixture
def scanned_names(monkeypatch):
    names = []
    scan_shard = JsonlDataset.scan_shard

    def record_scan(self, reader, block_bytes):
        names.append(reader.file.name)
        return scan_shard(self, reader, block_bytes)

    monkeypatch.setattr(JsonlDataset, "scan_shard", record_scan)
    return names


def open_ranks(pattern, cache_directories):
    """Open one rank per cache directory, and check that together they read the whole dataset."""
    group = ThreadGroup(cache_directories)
    loaders = [Loader(JsonlDataset(pattern), 50) for _ in cache_directories]
    assert group.open_loaders(loaders) == [None] * len(loaders)
    assert len(set(group.gather_counts)) == 1
    assert len({loader.get_fingerprint()["dataset"] for loader in loaders}) == 1
    batches = [batch for loader in loaders for batch in read_batches(loader)]
    ids = [record["id"] for batch in batches for record in batch[3]]
    assert sorted(ids) == list(range(sum(SHARD_SIZES)))
    return group


def compute_fingerprint(paths, cache_directory):
    simulate_process_restart()
    return open_loader(JsonlDataset(paths), cache_directory).get_fingerprint()


def test_each_shard_is_scanned_once_across_ranks_spares_and_restarts(
    tmp_path, pattern, scanned_names
):
    first, second, third, fourth, fifth = (tmp_path / name for name in "abcde")
    group = open_ranks(pattern, [first, first, second])
    assert sorted(group.progress.values()) == [(7, 7)] * 3
    assert open_ranks(pattern, [first, first, second]).gather_counts == [1, 1, 1]
    open_ranks(pattern, [third, first, second])
    simulate_process_restart()
    open_ranks(pattern, [fourth, fifth, third])
    simulate_process_restart()
    open_ranks(pattern, [fourth, fifth, first])
    assert sorted(scanned_names) == sorted(os.listdir(pattern.parent))


def test_ranks_with_different_cached_indexes_agree_on_the_current_files(tmp_path, pattern):
    directories = [tmp_path / "old", tmp_path / "new"]
    write_jsonl_shards(pattern.parent, [3, 3])
    compute_fingerprint(pattern, directories[0])
    write_jsonl_shards(pattern.parent, SHARD_SIZES)
    compute_fingerprint(pattern, directories[1])
    shutil.copytree(directories[0], tmp_path / "old_copy")
    for ranks in ([tmp_path / "old_copy", directories[1]], directories[::-1]):
        simulate_process_restart()
        open_ranks(pattern, ranks)


def test_error_on_one_rank_is_raised_on_all_ranks(tmp_path, pattern):
    other_copy = write_jsonl_shards(tmp_path / "incomplete", SHARD_SIZES[:1])
    group = ThreadGroup([tmp_path, tmp_path])
    errors = group.open_loaders([Loader(JsonlDataset(path), 1) for path in (pattern, other_copy)])
    assert [type(error) for error in errors] == [DataError, DataError]
    assert "incomplete/00" in str(errors[0])


def test_ranks_must_name_the_same_files(tmp_path, pattern):
    loaders = [Loader(JsonlDataset(pattern.parent / f"00{rank}.jsonl"), 1) for rank in range(2)]
    for error in ThreadGroup([tmp_path, tmp_path]).open_loaders(loaders):
        assert isinstance(error, MismatchError)
        assert "rank 1 has jsonl '001.jsonl'" in str(error)


def test_fingerprint_survives_copying_and_listing_the_files_explicitly(tmp_path, pattern):
    copy = shutil.copytree(pattern.parent, tmp_path / "copy [1]", copy_function=shutil.copyfile)
    paths = sorted(copy.iterdir(), reverse=True)
    assert compute_fingerprint(paths, tmp_path) == compute_fingerprint(pattern, tmp_path)


def test_edit_with_equal_size_and_mtime_changes_the_fingerprint(tmp_path, pattern, scanned_names):
    original = compute_fingerprint(pattern, tmp_path)
    path = pattern.parent / "003.jsonl"
    status = path.stat()
    while path.stat().st_ctime_ns == status.st_ctime_ns:
        path.write_bytes(b'{"id": 999}\n')
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert path.stat().st_size == status.st_size
    scanned_names.clear()
    assert compute_fingerprint(pattern, tmp_path)["dataset"] != original["dataset"]
    assert scanned_names == ["003.jsonl"]
    assert "003.jsonl' changed in bytes 0 to 11" in load_changes(tmp_path)


def test_each_dataset_has_its_own_description_of_changes(tmp_path):
    paths = [tmp_path / "train.jsonl", tmp_path / "validation.jsonl"]
    for record_count in (1, 2):
        for index, path in enumerate(paths):
            path.write_text(f"{index}\n" * record_count)
        fingerprints = [compute_fingerprint(path, tmp_path)["dataset"] for path in paths]
    for path, fingerprint in zip(paths, fingerprints, strict=True):
        changes = load_changes(tmp_path, fingerprint)
        assert [other for other in paths if other.name in changes] == [path]
        assert path.name in load_changes(tmp_path, "a wrapper's hash")


def test_renamed_shard_changes_the_fingerprint_with_the_order(tmp_path, pattern):
    original = compute_fingerprint(pattern, tmp_path)
    (pattern.parent / "004.jsonl").rename(pattern.parent / "009.jsonl")
    assert compute_fingerprint(pattern, tmp_path)["dataset"] != original["dataset"]
    assert "004.jsonl' was removed" in load_changes(tmp_path)
    assert "009.jsonl' was added" in load_changes(tmp_path)


def test_damaged_or_unwritable_cache_does_not_stop_the_job(tmp_path, pattern, caplog):
    original = compute_fingerprint(pattern, tmp_path)
    [cache_path] = tmp_path.glob("*.index")
    cache_path.write_bytes(cache_path.read_bytes()[:-30] + bytes(30))
    assert compute_fingerprint(pattern, tmp_path) == original
    assert compute_fingerprint(pattern, cache_path / "below_a_file") == original
    assert "cannot cache the shard index" in caplog.text


@pytest.mark.parametrize("scheme", ["", "file://"])
def test_recursive_pattern_sorts_paths_and_ignores_hidden_files(tmp_path, scheme):
    for name, content in {"b/1.jsonl": "2", "a/z/2.jsonl": "1", "a/._2.jsonl": "?"}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(content)
    dataset = JsonlDataset(f"{scheme}{tmp_path}/**/*.jsonl")
    assert read_records(dataset, tmp_path, shuffle=False) == [(0, 1), (1, 2)]


@pytest.mark.parametrize("name", ["data/*.json", "missing.jsonl", "data"])
def test_each_pattern_must_match_a_file(tmp_path, pattern, name):
    with pytest.raises(DataError, match="no file matches") as error:
        open_loader(JsonlDataset([pattern, tmp_path / name]), tmp_path)
    assert str(tmp_path / name) in str(error.value)


def test_broken_symbolic_link_is_not_skipped(tmp_path, pattern):
    (pattern.parent / "link.jsonl").symlink_to("missing")
    with pytest.raises(DataError, match=r"link\.jsonl"):
        open_loader(JsonlDataset(pattern), tmp_path)


@pytest.mark.parametrize(
    ("paths", "message"),
    [([], "empty"), (None, "got None"), (["a", "s3://b/c"], "one URL scheme"), ("x1://a", "x1")],
)
def test_invalid_paths_are_rejected(paths, message):
    with pytest.raises(UsageError, match=message):
        JsonlDataset(paths)
