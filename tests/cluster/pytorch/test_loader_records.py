"""TorchLoader's resume compares the records that its dataset holds or maps."""

import os
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest

torch = pytest.importorskip("torch")
for name in ("torchdata", "datasets", "webdataset"):
    pytest.importorskip(name)

from stepmark.errors import MismatchError  # noqa: E402
from stepmark.integrations.torch import named_files, record_variables, whole_files  # noqa: E402
from tests.cluster.pytorch.loader_runs import Run, take_snapshot_at  # noqa: E402

IDS = np.arange(50)
EDITED_IDS = np.r_[IDS[:-2], IDS[:-3:-1]]


class Records:
    def __init__(self, values, **attributes):
        vars(self).update(attributes, values=values)

    def __len__(self):
        return len(IDS)

    def __getitem__(self, index):
        return int(self.values[index])


class CachedRecords(Records):
    def __getitem__(self, index):
        self.cache[index] = self.values[index]
        return int(self.cache[index])


class FileRecords(Records):
    def __getitem__(self, index):
        return int(np.load(self.values)[index])


class ShardRecords(Records):
    def __getitem__(self, index):
        return int(np.load(self.values[0][0])[index])


class Record:
    def __init__(self, value):
        self.value = value

    def __int__(self):
        return self.value


@pytest.fixture
def save_file(tmp_path, monkeypatch):
    monkeypatch.setattr(named_files, "START_TIME", float("inf"))  # The files precede the job.

    def save_ids(ids):
        np.save(tmp_path / "new.npy", ids)
        return (tmp_path / "new.npy").replace(tmp_path / "ids.npy")

    return save_ids


@pytest.mark.parametrize(
    "kind", ["array", "list", "tensor", "mapping", "sample", "file", "files", "dict", "objects"]
)
def test_change_of_records_that_are_not_read_again_is_refused(save_file, monkeypatch, kind):
    def create_options(ids):
        if kind == "file":
            return {"dataset": FileRecords(save_file(ids))}
        if kind == "files":
            return {"dataset": ShardRecords([(str(save_file(ids)), "label")])}
        if kind == "objects":
            return {"dataset": Records(list(map(Record, ids.tolist())))}
        if kind == "dict":
            return {"dataset": Records(dict(enumerate(ids.tolist())))}
        convert = {"array": np.array, "list": np.ndarray.tolist, "tensor": torch.tensor}.get(kind)
        values = convert(ids) if convert else np.load(save_file(ids), mmap_mode="r")
        return {"dataset": Records(values)}

    if kind == "sample":
        monkeypatch.setattr(record_variables, "MAX_MAPPED_BYTES", 64)
    snapshot = take_snapshot_at(create_options(IDS), 5)
    Run(create_options(IDS), 5, snapshot).read_until(6)
    with pytest.raises(MismatchError, match=r"dataset\.values.*--allow-change dataset"):
        Run(create_options(EDITED_IDS), 5, snapshot).read_until(6)
    run = Run(create_options(EDITED_IDS), 5, snapshot, is_input_changed=True)
    run.read_until(6)
    assert Run(create_options(EDITED_IDS), 6, run.snapshot).read_until(25)[-1][0] == [49, 48]


@pytest.mark.parametrize("num_workers", [0, 1])
def test_paths_samples_and_the_initial_content_of_a_cache_may_differ(num_workers):
    def create_options(number):
        cache = np.zeros(len(IDS))
        cache[:2] = 100 + number
        paths = [(f"/scratch-{number}/{index}.png", index) for index in range(len(IDS))]
        dataset = CachedRecords(IDS, cache=cache, paths=paths, sample=IDS[number:][:20].copy())
        return {"dataset": dataset, "num_workers": num_workers}

    snapshot = take_snapshot_at(create_options(0), 25)
    assert Run(create_options(1), 25, snapshot).read_until(26)[0][0] == [0, 1]


def test_loop_may_write_to_a_file_that_the_dataset_maps(save_file):
    path = save_file(IDS)

    def write_label(step):
        np.load(path, mmap_mode="r+")[-1] = step

    run = Run({"dataset": Records(np.load(path, mmap_mode="r"))})
    run.read_until(5, write_label)
    resume = Run({"dataset": Records(np.load(path, mmap_mode="r"))}, 5, run.snapshot)
    assert resume.read_until(25)[-1][0] == [48, 4]


def test_recovery_accepts_a_mapped_file_that_a_later_step_has_written(save_file):
    def create_options(ids):
        return {"dataset": Records(np.load(save_file(ids), mmap_mode="r"))}

    snapshot = take_snapshot_at(create_options(IDS), 5)
    run = Run(create_options(EDITED_IDS), 5, snapshot, is_own_checkpoint=True)
    assert run.read_until(25)[-1][0] == [49, 48]


def test_files_may_move_and_the_loop_may_write_one_that_the_dataset_names(save_file, tmp_path):
    (log := tmp_path / "log").write_text("")
    run = Run({"dataset": FileRecords(path := save_file(IDS), log=log)})
    run.read_until(5, lambda step: log.write_text(str(step)))
    dataset = FileRecords(path.rename(tmp_path / "moved.npy"), log=log)
    assert Run({"dataset": dataset}, 5, run.snapshot).read_until(6)[0][0] == [10, 11]


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="torch_loader_accepts_changed_data"
)
def test_change_of_a_file_that_no_variable_names_is_refused(save_file):
    class DirectoryRecords(Records):
        def __getitem__(self, index):
            return int(np.load(self.values / "ids.npy")[index])

    snapshot = take_snapshot_at({"dataset": DirectoryRecords(save_file(IDS).parent)}, 5)
    with pytest.raises(MismatchError):
        Run({"dataset": DirectoryRecords(save_file(EDITED_IDS).parent)}, 5, snapshot).read_until(6)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="torch_loader_accepts_changed_data"
)
def test_change_of_a_named_file_is_refused_after_a_cursor_without_its_digest(
    save_file, monkeypatch
):
    with monkeypatch.context() as patch:  # As in release 0.5.0.
        patch.setattr(record_variables, "_find_files", lambda _: {})
        snapshot = take_snapshot_at({"dataset": FileRecords(save_file(IDS))}, 5)
    with pytest.raises(MismatchError):
        Run({"dataset": FileRecords(save_file(EDITED_IDS))}, 5, snapshot).read_until(6)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="torch_loader_accepts_changed_data"
)
@pytest.mark.parametrize("kind", ["short array", "written file", "beyond the budget"])
def test_change_that_a_launch_does_not_compare_is_refused(save_file, monkeypatch, kind):
    def create_options(value):
        (ids := np.arange(200_000))[1500] = value
        source = ids[1480:1501] if kind == "short array" else save_file(ids)
        return {"dataset": Records(IDS, source=source)}

    if kind == "written file":
        monkeypatch.setattr(named_files, "START_TIME", 0)
    if kind == "beyond the budget":
        monkeypatch.setattr(whole_files, "MAX_RANK_BYTES", 0)
    snapshot = take_snapshot_at(create_options(0), 5)
    with pytest.raises(MismatchError):
        Run(create_options(1), 5, snapshot).read_until(6)


def test_file_that_each_setup_writes_may_differ(tmp_path):
    def create_options(text):
        (tmp_path / "log").write_text(text)
        return {"dataset": Records(IDS, log=tmp_path / "log")}

    snapshot = take_snapshot_at(create_options("first"), 5)
    assert Run(create_options("second"), 5, snapshot).read_until(6)[0][0] == [10, 11]


def test_sample_of_named_files_is_bounded(save_file, monkeypatch):
    path, sizes, read = str(save_file(np.arange(100_000))), [], os.pread
    monkeypatch.setattr(os, "pread", lambda *call: sizes.append(call[1]) or read(*call))
    take_snapshot_at({"dataset": Records(IDS, **{f"list{i}": [path] * 256 for i in range(100)})}, 1)
    assert sum(sizes) == 16 << 20


@pytest.mark.parametrize("kind", ["file", "files", "mapping"])
def test_change_outside_the_sample_is_refused_also_after_a_recovery(save_file, monkeypatch, kind):
    def create_options(value):
        (ids := np.arange(200_000))[1500] = value
        path = save_file(ids)
        (other := path.with_name("other")).write_text("")
        values = {
            "file": path,
            "files": [other, path, *[other] * 98],
            "mapping": np.load(path, "r"),
        }
        return {"dataset": Records(IDS, source=values[kind])}

    monkeypatch.setattr(record_variables, "MAX_MAPPED_BYTES", 64)
    snapshot = take_snapshot_at(create_options(0), 5)
    with monkeypatch.context() as patch:
        patch.setattr(whole_files, "_digest_segment", None)  # A recovery reads no whole file.
        context = {"is_own_checkpoint": True, "saved_fingerprint": {"loader": "torchdata 1"}}
        (recovery := Run(create_options(0), 5, snapshot, **context)).read_until(6)
    Run(create_options(0), 6, recovery.snapshot).read_until(7)
    with pytest.raises(MismatchError, match=r"dataset\.source.*--allow-change dataset"):
        Run(create_options(1), 6, recovery.snapshot).read_until(7)


@pytest.mark.parametrize("kind", ["mapping", "files"])
def test_step_may_write_to_a_file_outside_the_sample(save_file, monkeypatch, kind):
    def create_options():
        source = np.load(path, "r") if kind == "mapping" else [other, path, *[other] * 98]
        return {"dataset": Records(IDS, source=source)}

    path = save_file(np.arange(200_000))
    (other := path.with_name("other")).write_text("")
    monkeypatch.setattr(record_variables, "MAX_MAPPED_BYTES", 64)
    run = Run(create_options(), is_last_snapshot=lambda: True)
    run.read_until(5, lambda step: write_element(path, step))
    assert Run(create_options(), 5, run.snapshot).read_until(6)[0][0] == [10, 11]


def write_element(path, value):
    """A change time can lag the clock by one tick."""
    start_time = time.time()
    while path.stat().st_ctime <= start_time:
        np.load(path, "r+")[1500] = value


@pytest.mark.xfail(strict=True, raises=MismatchError, reason="written_named_file_is_refused")
def test_launch_accepts_a_first_write_that_follows_the_checkpoint(save_file):
    options = {"dataset": Records(IDS, source=(path := save_file(np.arange(2000))))}
    snapshot = take_snapshot_at(options, 5)
    Run(options, 5, snapshot).read_until(6, lambda step: write_element(path, step))
    Run(options, 5, snapshot).read_until(6)


def test_recovery_finds_a_write_that_the_scans_before_it_have_not_reached(save_file, monkeypatch):
    path = save_file(np.arange(200_000))
    (other := path.with_name("other")).write_text("")
    options = {"dataset": Records(IDS, source=[other, path, *[other] * 98])}
    monkeypatch.setattr(record_variables, "_SCAN_SECONDS", -1)  # Each scan reads one file.
    (run := Run(options)).read_until(5, lambda step: write_element(path, step))
    with pytest.raises(MismatchError, match=r"process_local=\['dataset.source'\]"):
        Run(options, 5, run.snapshot)
    context = {"is_own_checkpoint": True, "saved_fingerprint": {"loader": "torchdata 1"}}
    recovery = Run(options, 5, run.snapshot, **context)
    recovery.source.get_cursor()
    recovery.read_until(6)
    assert Run(options, 6, recovery.snapshot).read_until(7)[0][0] == [12, 13]


@pytest.mark.parametrize("file_count", [2, 12])
def test_ranks_read_each_byte_once_and_within_their_budget(tmp_path, monkeypatch, file_count):
    paths, segments = [str(tmp_path / str(index)) for index in range(file_count)], []
    for path in paths:
        Path(path).write_bytes(bytes(10))
    monkeypatch.setattr(named_files, "START_TIME", float("inf"))
    monkeypatch.setattr(whole_files, "_SEGMENT_BYTES", 4)
    monkeypatch.setattr(whole_files, "_digest_segment", lambda *part: segments.append(part) or b"")
    for rank in range(3):
        whole_files.WholeFileDigester(rank, 3, lambda *_: None).compute_digest(paths)
    expected = sorted((path, *part) for path in paths for part in [(0, 4), (4, 4), (8, 2)])
    assert sorted(segments) == expected
    monkeypatch.setattr(whole_files, "MAX_RANK_BYTES", 2**17)
    assert whole_files.WholeFileDigester(0, 1, None).compute_digest(paths) is None


def test_file_descriptors_may_differ(save_file):
    with ExitStack() as stack:

        def create_options():
            files = [stack.enter_context(save_file(IDS).open()) for _ in IDS]
            return {"dataset": Records(IDS, descriptors=[file.fileno() for file in files])}

        snapshot = take_snapshot_at(create_options(), 5)
        assert Run(create_options(), 5, snapshot).read_until(6)[0][0] == [10, 11]
