"""A launch keeps the files that it found when it first opened a dataset."""

import contextlib
import ctypes
import math
import os
import shutil
import subprocess
import time
from dataclasses import replace
from functools import partial

import msgspec
import pytest

from stepmark.data import JsonlDataset
from stepmark.data.index import indexing, spare_copies, written_files
from stepmark.data.index.own_writes import _LIBC, _read_handle, own_writes
from stepmark.errors import DataError, UsageError
from stepmark.quorum.file_lists import ListingTotals
from tests.unit.data.support import (
    MemoryFileLists,
    ThreadGroup,
    create_context,
    simulate_process_restart,
    write_jsonl_shards,
)
from tests.write_tracking import needs_fanotify

SIZES = [3, 4, 5]


class Launch:
    def __init__(self, directory):
        self.directory = directory
        self.file_lists = MemoryFileLists()

    def open_dataset(self, *machines, pattern="data/*.jsonl", is_new_process=True):
        """Return the names and record counts that each rank has."""

        def open_rank(context):
            dataset = JsonlDataset(self.directory / pattern)
            dataset.open(replace(context, file_lists=self.file_lists))
            index = dataset._opened[1].index
            return [shard.file.name for shard in index.data.shards], dataset.get_shard_sizes()

        if is_new_process:
            simulate_process_restart()
        first, *others = ThreadGroup([self.directory / m for m in machines]).run_ranks(open_rank)
        assert all(other == first for other in others)
        return first


@pytest.fixture(autouse=True)
def set_start_time(monkeypatch):
    """A test's files precede the job, unless it sets an earlier time."""
    monkeypatch.setattr(spare_copies, "_PROCESS_START_TIME", math.inf)


@pytest.fixture
def launch(tmp_path):
    write_jsonl_shards(tmp_path / "data", SIZES)
    launch = Launch(tmp_path)
    assert launch.open_dataset("a", "b")[1] == SIZES
    return launch


@pytest.mark.parametrize("machines", [["a", "b"], ["spare", "b"], ["spare"], ["spare", "other"]])
def test_added_file_is_ignored_until_the_next_launch(tmp_path, launch, machines):
    (tmp_path / "data/new.jsonl").write_text("1\n")
    assert launch.open_dataset(*machines)[1] == SIZES
    assert Launch(tmp_path).open_dataset(*machines)[1] == [*SIZES, 1]


def test_cache_of_an_earlier_launch_does_not_outrank_the_list(tmp_path, launch):
    (tmp_path / "data/002.jsonl").rename(tmp_path / "data/renamed.jsonl")
    resume = Launch(tmp_path)
    expected = (["000.jsonl", "001.jsonl", "renamed.jsonl"], SIZES)
    assert resume.open_dataset("c") == expected
    assert resume.open_dataset("a", "c") == resume.open_dataset("b") == expected


@pytest.mark.parametrize(
    ("edit", "message"),
    [
        (lambda path: path.unlink(), "001.jsonl' is missing, but had"),
        (lambda path: path.write_text("1\n"), "001.jsonl' has 2 bytes, but had"),
        (lambda path: path.write_text(path.read_text().replace("4", "7")), "differ from those"),
    ],
)
def test_machine_with_other_files_is_refused(tmp_path, launch, edit, message):
    edit(tmp_path / "data/001.jsonl")
    with pytest.raises(DataError, match=message):
        launch.open_dataset("spare")
    assert launch.open_dataset("a")[1] == SIZES


def test_list_without_sizes_is_compared_by_its_digest(tmp_path, launch):
    lists = launch.file_lists.lists
    lists |= {key: msgspec.structs.replace(lists[key], packed_sizes=b"") for key in lists}
    assert launch.open_dataset("spare")[1] == SIZES
    (tmp_path / "data/new.jsonl").write_text("1\n")
    with pytest.raises(DataError, match="differ from those"):
        launch.open_dataset("other")


def test_rank_that_loses_the_race_for_the_list_adopts_the_recorded_one(tmp_path, launch):
    (tmp_path / "data/new.jsonl").write_text("1\n")
    recorded, add_list = launch.file_lists.lists, launch.file_lists.add_list
    launch.file_lists.lists = {}

    def add_list_late(key, file_list):
        launch.file_lists.lists = recorded
        return add_list(key, file_list)

    launch.file_lists.add_list = add_list_late
    assert launch.open_dataset("spare", "other")[1] == SIZES


def test_machine_with_another_working_directory_has_the_same_list(tmp_path, monkeypatch):
    launch = Launch(tmp_path)
    for name, sizes in (("first", SIZES), ("second", [*SIZES, 1])):
        (tmp_path / name).mkdir()
        write_jsonl_shards(tmp_path / name / "data", sizes)
        monkeypatch.setattr(indexing, "INITIAL_DIRECTORY", f"{tmp_path / name}/")
        assert launch.open_dataset(name, pattern=f"{name}/data/*.jsonl")[1] == SIZES


@pytest.mark.parametrize("is_shared", [False, True])
def test_file_that_a_spare_lists_is_refused_unless_it_is_new(tmp_path, monkeypatch, is_shared):
    write_jsonl_shards(tmp_path / "data", SIZES)
    monkeypatch.setattr(spare_copies, "_PROCESS_START_TIME", time.time())
    launch, path = Launch(tmp_path), tmp_path / "data/new.jsonl"

    def list_spares(probe, _rank_count):
        path.write_text("1\n")
        totals = spare_copies.list_probed_files(probe, "other")
        if not is_shared:
            path.unlink()
        return (totals,)

    launch.file_lists.list_spares = list_spares
    if is_shared:  # The listing of a second rank would race with the new file.
        assert launch.open_dataset("a")[1] == SIZES
    else:
        with pytest.raises(DataError, match=r"has 3 files .* but 4 with \d+ on the machine other"):
            launch.open_dataset("a")


def test_files_that_the_process_has_written_are_not_compared_with_a_spare(tmp_path, monkeypatch):
    monkeypatch.setattr(spare_copies, "_PROCESS_START_TIME", time.time() - 1)
    write_jsonl_shards(tmp_path / "data", SIZES)
    for path in (tmp_path / "data").iterdir():
        os.utime(path, (0, 0))  # As after the extraction of an archive.
    launch = Launch(tmp_path)
    launch.file_lists.list_spares = lambda *_: (ListingTotals(4, 1000, "other"),)
    assert launch.open_dataset("a", "b")[1] == SIZES


def create_launch_with_spare(tmp_path, edit_spare):
    """The spare's copy is that of the ranks after edit_spare(directory)."""
    write_jsonl_shards(tmp_path / "data", SIZES)
    edit_spare(shutil.copytree(tmp_path / "data", tmp_path / "spare"))

    def list_spares(probe, _rank_count):
        probe = msgspec.structs.replace(probe, patterns=(f"{tmp_path}/spare/*.jsonl",))
        return (spare_copies.list_probed_files(probe, "other"),)

    launch = Launch(tmp_path)
    launch.file_lists.list_spares = list_spares
    return launch


def test_file_that_only_a_spare_has_is_reported_with_two_ranks(tmp_path):
    launch = create_launch_with_spare(tmp_path, lambda d: (d / "003.jsonl").write_text("1\n"))
    with pytest.raises(DataError, match=r"has 3 files .* but 4 with \d+ on the machine other"):
        launch.open_dataset("a", "b")


def test_spare_with_as_many_files_of_other_names_is_reported(tmp_path):
    launch = create_launch_with_spare(tmp_path, lambda d: (d / "001.jsonl").rename(d / "5.jsonl"))
    with pytest.raises(DataError, match="but files of other names on the machine other"):
        launch.open_dataset("a")


@pytest.mark.parametrize("name", ["001.jsonl", "003.jsonl"])
def test_spare_with_fewer_files_is_reported_only_if_the_rank_lacks_one(tmp_path, name):
    def edit_spare(directory):
        (directory / "000.jsonl").unlink()
        (directory / "001.jsonl").rename(directory / name)

    launch = create_launch_with_spare(tmp_path, edit_spare)
    if name == "001.jsonl":
        assert launch.open_dataset("a")[1] == SIZES
    else:
        with pytest.raises(DataError, match="but files of other names on the machine other"):
            launch.open_dataset("a")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="spares_files_not_compared")
def test_spare_with_fewer_files_is_reported_beyond_the_limit_of_names(tmp_path, monkeypatch):
    monkeypatch.setattr(spare_copies, "MAX_HASHED_NAMES", 2)
    test_spare_with_fewer_files_is_reported_only_if_the_rank_lacks_one(tmp_path, "003.jsonl")


@pytest.mark.parametrize("name", ["002.jsonl", "003.jsonl"])
def test_job_that_rewrites_one_shard_is_compared_by_its_file_count(tmp_path, monkeypatch, name):
    launch = create_launch_with_spare(tmp_path, lambda d: (d / name).write_text("1\n" * 99))
    start_time = max(path.stat().st_ctime for path in (tmp_path / "data").iterdir()) + 1e-3
    monkeypatch.setattr(spare_copies, "_PROCESS_START_TIME", start_time)
    while (path := tmp_path / "data/002.jsonl").stat().st_ctime <= start_time + 1e-3:
        path.write_text("1\n")
    if name == "002.jsonl":
        assert launch.open_dataset("a")[1] == [3, 4, 1]
    else:
        with pytest.raises(DataError, match=r"has 3 files .* but 4 with"):
            launch.open_dataset("a")


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="a known issue: a spare has no credentials for a URL",
)
def test_file_that_only_the_store_of_a_spare_has_is_reported(tmp_path):
    write_jsonl_shards(tmp_path / "data", SIZES)
    archive = shutil.make_archive(tmp_path / "data", "zip", tmp_path / "data")
    file_lists = MemoryFileLists()
    file_lists.list_spares = lambda *_: (ListingTotals(4, 1000, "other"),)
    dataset = JsonlDataset("zip://*.jsonl", storage_options={"fo": archive})
    with pytest.raises(DataError):
        dataset.open(replace(create_context(tmp_path / "cache"), file_lists=file_lists))


@pytest.mark.parametrize("pattern", ["data/*.jsonl", "data/000.jsonl"])
@pytest.mark.parametrize("machines", [["a", "b"], ["spare"]])
def test_job_may_write_its_files_again_with_other_bytes(tmp_path, monkeypatch, pattern, machines):
    monkeypatch.setattr(spare_copies, "_PROCESS_START_TIME", 0)
    write_jsonl_shards(tmp_path / "data", [3])
    launch = Launch(tmp_path)
    assert launch.open_dataset("a", "b", pattern=pattern)[1] == [3]
    assert len(launch.file_lists.lists) == ("*" in pattern)
    write_jsonl_shards(tmp_path / "data", [4, 5])
    assert launch.open_dataset(*machines, pattern=pattern) == (["000.jsonl"], [4])


@pytest.mark.parametrize("pattern", ["data/*.jsonl", "data/000.jsonl"])
@pytest.mark.parametrize("machines", [["a", "b"], ["a"]])
def test_rewritten_files_give_the_same_index_with_and_without_a_recovery(
    tmp_path, monkeypatch, pattern, machines
):
    monkeypatch.setattr(spare_copies, "_PROCESS_START_TIME", 0)
    launch = Launch(tmp_path)
    for sizes in ([3], [4] if "*" in pattern else [4, 5], [2]):
        write_jsonl_shards(tmp_path / "data", sizes)
        actual = launch.open_dataset(*machines, pattern=pattern, is_new_process=False)
        assert actual == (["000.jsonl"], sizes[:1])
    assert launch.open_dataset("spare", pattern=pattern) == actual


def write_and_read_shards(directory, file_lists, values):
    """Write one shard for each of values, and return the records of a new dataset object."""
    for index, value in enumerate(values):
        (directory / f"{index}.jsonl").write_text(f"{value}\n")
    dataset = JsonlDataset(directory / "*.jsonl")
    dataset.open(replace(create_context(directory / "cache"), file_lists=file_lists))
    return dataset.read_records(list(range(sum(dataset.get_shard_sizes()))))


def test_rewritten_dataset_with_an_added_shard_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(spare_copies, "_PROCESS_START_TIME", 0)
    file_lists = MemoryFileLists()
    assert write_and_read_shards(tmp_path, file_lists, [1]) == [1]
    with pytest.raises(DataError, match="its size changed"):
        write_and_read_shards(tmp_path, file_lists, [20, 30])


def test_rewritten_dataset_has_an_added_shard_outside_a_worker(tmp_path, monkeypatch):
    monkeypatch.setattr(spare_copies, "_PROCESS_START_TIME", 0)
    for values in ([1], [20, 30]):
        assert write_and_read_shards(tmp_path, None, values) == values


@pytest.mark.parametrize("is_recovery", [False, True])
def test_shard_that_a_step_adds_to_files_of_the_job_is_refused(tmp_path, monkeypatch, is_recovery):
    monkeypatch.setattr(spare_copies, "_PROCESS_START_TIME", 0)
    file_lists = MemoryFileLists()
    write_and_read_shards(tmp_path, file_lists, [1])
    monkeypatch.setattr(written_files, "_loop_times", [math.inf], raising=False)
    assert write_and_read_shards(tmp_path, file_lists, []) == [1]
    (tmp_path / "1.jsonl").write_text("2\n")
    if is_recovery:
        simulate_process_restart()
    with pytest.raises(UsageError, match="Pass the list of the paths"):
        write_and_read_shards(tmp_path, file_lists, [])


def test_files_of_a_step_need_a_list_of_paths(tmp_path, monkeypatch):
    monkeypatch.setattr(spare_copies, "_PROCESS_START_TIME", 0)
    monkeypatch.setattr(written_files, "_loop_times", [0], raising=False)
    context = replace(create_context(tmp_path / "cache"), file_lists=MemoryFileLists())
    for values in ([1], [20, 30]):
        with pytest.raises(UsageError, match="Pass the list of the paths"):
            write_and_read_shards(tmp_path, context.file_lists, values)
        dataset = JsonlDataset([tmp_path / f"{index}.jsonl" for index in range(len(values))])
        dataset.open(context)
        assert dataset.read_records(range(sum(dataset.get_shard_sizes()))) == values
    written_files.record_loop_boundary()
    assert write_and_read_shards(tmp_path, context.file_lists, []) == [20, 30]


def test_step_ignores_a_file_that_appears_among_older_files(tmp_path, launch, monkeypatch):
    monkeypatch.setattr(written_files, "_loop_times", [0], raising=False)
    (tmp_path / "data/new.jsonl").write_text("1\n")
    assert launch.open_dataset("spare")[1] == SIZES


@pytest.fixture
def read_in_step(tmp_path, monkeypatch):
    """The launch has opened one older shard. The result opens the same wildcard in a step."""
    file_lists = MemoryFileLists()
    simulate_process_restart()
    write_and_read_shards(tmp_path, file_lists, [1])
    monkeypatch.setattr(written_files, "_loop_times", [0], raising=False)
    return partial(write_and_read_shards, tmp_path, file_lists, [])


@pytest.fixture
def require_fanotify_group(read_in_step):
    """A user has 128, and the workers of other tests may hold them all."""
    if own_writes._descriptor < 0:
        pytest.skip("no fanotify group is free")


@needs_fanotify
@pytest.mark.usefixtures("require_fanotify_group")
def test_step_may_add_a_shard_to_older_files(tmp_path, read_in_step):
    """The wildcard is refused by name, and the list of paths that the error advises works."""
    (tmp_path / "1.jsonl").write_text("2\n")
    with pytest.raises(UsageError, match="Pass the list of the paths"):
        read_in_step()
    dataset = JsonlDataset([tmp_path / "0.jsonl", tmp_path / "1.jsonl"])
    dataset.open(replace(create_context(tmp_path / "cache"), file_lists=MemoryFileLists()))
    assert dataset.read_records([0, 1]) == [1, 2]


@needs_fanotify
@pytest.mark.usefixtures("require_fanotify_group")
@pytest.mark.parametrize("method", ["native", "rename", "link"])
def test_shard_that_a_step_adds_in_another_way_is_refused(tmp_path, read_in_step, method):
    path, other = tmp_path / "1.jsonl", tmp_path / "other"
    other.write_text("2\n")
    assert read_in_step() == [1]
    if method == "native":
        os.close(ctypes.CDLL(None).creat(bytes(path), 0o600))
    else:
        getattr(os, method)(other, path)
    with pytest.raises(UsageError, match="Pass the list of the paths"):
        read_in_step()


@needs_fanotify
@pytest.mark.usefixtures("require_fanotify_group")
def test_shard_that_a_step_adds_after_many_other_files_is_refused(tmp_path, read_in_step):
    for index in range(17_000):
        (path := tmp_path / f"{index}.txt").touch()
        path.unlink()
    (tmp_path / "1.jsonl").write_text("2\n")
    with pytest.raises(UsageError, match="Pass the list of the paths"):
        read_in_step()


@pytest.mark.parametrize("writer", ["open", "rename", "stranger"])
def test_shard_that_a_step_adds_is_refused_without_fanotify(tmp_path, monkeypatch, request, writer):
    monkeypatch.setattr(_LIBC, "fanotify_init", lambda *_: -1)
    own_writes.close()
    request.addfinalizer(own_writes.close)
    read_in_step = request.getfixturevalue("read_in_step")
    assert read_in_step() == [1]
    (other := tmp_path / "other").write_text("2\n")
    if writer == "stranger":
        subprocess.run(["cp", other, tmp_path / "1.jsonl"], check=True)
        assert read_in_step() == [1]
        return
    other.rename(tmp_path / "1.jsonl") if writer == "rename" else (tmp_path / "1.jsonl").touch()
    with pytest.raises(UsageError, match="Pass the list of the paths"):
        read_in_step()


def test_step_ignores_a_shard_that_another_process_adds(tmp_path, read_in_step):
    (tmp_path / "log.txt").write_text("The job writes another file in that directory.")
    command = 'cp "$0/0.jsonl" "$0/1.jsonl" &'  # The shell's exit detaches it from this process.
    subprocess.run(["sh", "-c", command, tmp_path], check=True, capture_output=True)
    assert (tmp_path / "1.jsonl").exists() and read_in_step() == [1]


@needs_fanotify
def test_step_ignores_a_shard_whose_name_it_has_written_elsewhere(tmp_path, read_in_step):
    (output_directory := tmp_path / "output").mkdir()
    own_writes.watch_directories([str(output_directory)])
    (output_directory / "1.jsonl").write_text("2\n")
    if _read_handle(str(tmp_path)) is None:
        pytest.skip("needs the system call name_to_handle_at")
    subprocess.run(["cp", tmp_path / "0.jsonl", tmp_path / "1.jsonl"], check=True)
    assert read_in_step() == [1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="rewritten_dataset_omits_new_shards")
def test_shard_that_a_child_process_of_a_step_adds_is_read_or_refused(tmp_path, read_in_step):
    subprocess.run(["cp", tmp_path / "0.jsonl", tmp_path / "1.jsonl"], check=True)
    with contextlib.suppress(UsageError):
        assert read_in_step() == [1, 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="rewritten_dataset_omits_new_shards")
def test_shard_that_a_step_adds_at_a_url_is_read_or_refused(tmp_path, monkeypatch):
    context = replace(create_context(tmp_path / "cache"), file_lists=MemoryFileLists())
    monkeypatch.setattr(written_files, "_loop_times", [0])
    for sizes in ([1], [1, 1]):
        (tmp_path / f"{len(sizes)}.jsonl").write_text("1\n")
        with contextlib.suppress(UsageError):
            (dataset := JsonlDataset(f"local://{tmp_path}/*.jsonl")).open(context)
            assert dataset.get_shard_sizes() == sizes


def test_phase_may_match_the_files_that_the_code_before_it_has_written(tmp_path, monkeypatch):
    monkeypatch.setattr(spare_copies, "_PROCESS_START_TIME", 0)
    monkeypatch.setattr(written_files, "_loop_times", [0, 1, math.inf])
    assert write_and_read_shards(tmp_path, MemoryFileLists(), [1, 2]) == [1, 2]


@pytest.mark.xfail(strict=True, raises=DataError, reason="rewritten_dataset_fails_after_recovery")
def test_job_may_rewrite_a_file_that_it_has_opened_since_a_resume(tmp_path, monkeypatch):
    file_lists = MemoryFileLists()
    assert write_and_read_shards(tmp_path, file_lists, [1]) == [1]  # Older than the process.
    monkeypatch.setattr(spare_copies, "_PROCESS_START_TIME", 0)
    assert write_and_read_shards(tmp_path, file_lists, [20]) == [20]


def test_job_may_write_a_file_again_within_the_timestamp_resolution(tmp_path, monkeypatch):
    def read_whole_seconds(read_status, *args, **kwargs):
        status = read_status(*args, **kwargs)
        names = ("st_mtime_ns", "st_ctime_ns")
        return os.stat_result(status, {n: getattr(status, n) // 10**9 * 10**9 for n in names})

    monkeypatch.setattr(spare_copies, "_PROCESS_START_TIME", 0)
    context = replace(create_context(tmp_path / "cache"), file_lists=MemoryFileLists())
    with monkeypatch.context() as patch:
        for name in ("stat", "lstat"):
            patch.setattr(os, name, partial(read_whole_seconds, getattr(os, name)))
        for value in (1, 2, 3):
            (path := tmp_path / "data.jsonl").write_text(f"{value}\n")
            (dataset := JsonlDataset(path)).open(context)
            assert dataset.read_records([0]) == [value]


@pytest.mark.parametrize("has_new_file", [False, True])
def test_dataset_with_an_older_file_keeps_its_index_after_a_write(
    tmp_path, monkeypatch, has_new_file
):
    write_jsonl_shards(tmp_path / "data", [3, 1])
    launch, path = Launch(tmp_path), tmp_path / "data/001.jsonl"
    if has_new_file:
        start_time = path.stat().st_ctime + 1e-3
        monkeypatch.setattr(spare_copies, "_PROCESS_START_TIME", start_time)
        while path.stat().st_ctime <= start_time + 1e-3:
            path.write_text("1\n")
    assert launch.open_dataset("a", "b")[1] == [3, 1]
    path.write_text("1\n2\n")
    assert launch.open_dataset("a", "b", is_new_process=False)[1] == [3, 1]


@pytest.mark.xfail(
    strict=True, raises=DataError, reason="a known issue: only local files show who wrote them"
)
def test_job_may_write_the_files_of_a_url_again(tmp_path, monkeypatch):
    monkeypatch.setattr(spare_copies, "_PROCESS_START_TIME", 0)
    file_lists = MemoryFileLists()
    for size in (3, 4):
        simulate_process_restart()
        dataset = JsonlDataset(f"local://{write_jsonl_shards(tmp_path / 'data', [size])}")
        dataset.open(replace(create_context(tmp_path / f"cache-{size}"), file_lists=file_lists))
        assert dataset.get_shard_sizes() == [size]


def test_new_content_of_files_that_preceded_the_job_is_refused(tmp_path, launch, monkeypatch):
    monkeypatch.setattr(spare_copies, "_PROCESS_START_TIME", 0)
    for path in (tmp_path / "data").iterdir():
        path.write_text(path.read_text().replace("4", "7"))
    with pytest.raises(DataError, match="differ from those"):
        launch.open_dataset("spare")


def test_links_that_the_process_has_created_are_not_compared_with_a_spare(tmp_path, monkeypatch):
    write_jsonl_shards(tmp_path / "corpus", [3])
    target, link = tmp_path / "corpus/000.jsonl", tmp_path / "link.jsonl"
    monkeypatch.setattr(spare_copies, "_PROCESS_START_TIME", target.stat().st_ctime + 1e-3)
    while not link.exists() or link.lstat().st_ctime <= target.stat().st_ctime + 2e-3:
        link.unlink(missing_ok=True)
        link.symlink_to(target)
    launch = Launch(tmp_path)
    launch.file_lists.list_spares = lambda *_: (ListingTotals(4, 1000, "other"),)
    assert launch.open_dataset("a", pattern="*.jsonl")[1] == [3]
