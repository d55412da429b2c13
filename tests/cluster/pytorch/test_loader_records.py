"""TorchLoader's resume compares the records that its dataset holds or maps."""

import os
from contextlib import ExitStack

import numpy as np
import pytest

torch = pytest.importorskip("torch")
for name in ("torchdata", "datasets", "webdataset"):
    pytest.importorskip(name)

from stepmark.errors import MismatchError  # noqa: E402
from stepmark.integrations.torch import named_files, record_variables  # noqa: E402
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


def test_file_descriptors_may_differ(save_file):
    with ExitStack() as stack:

        def create_options():
            files = [stack.enter_context(save_file(IDS).open()) for _ in IDS]
            return {"dataset": Records(IDS, descriptors=[file.fileno() for file in files])}

        snapshot = take_snapshot_at(create_options(), 5)
        assert Run(create_options(), 5, snapshot).read_until(6)[0][0] == [10, 11]
