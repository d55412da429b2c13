"""Failed attempts at the open wrong results of datasets, wildcards and loaders.

Each patch closes an expected failure, and its test then shows a correct job that it breaks.
Run: scripts/test journal/experiments/input_attempts.py
"""

import mmap
import subprocess
import weakref
from pathlib import Path

import numpy as np
import pytest
from accelerate import Accelerator, DataLoaderConfiguration
from torch.utils.data import DataLoader

from stepmark.data import GeneratedDataset, Loader, batch_reader
from stepmark.data.digests import compute_value_digest
from stepmark.data.index import spare_copies, written_files
from stepmark.data.record_copies import _copy_value
from stepmark.errors import MismatchError, UsageError
from stepmark.integrations.torch import TorchLoader, named_files, record_variables
from stepmark.integrations.torch.loader_variables import LoaderVariableReader
from tests.cluster.pytorch.loader_runs import Run, take_snapshot_at
from tests.cluster.pytorch.local_loop import LocalLoop
from tests.cluster.pytorch.test_loader_records import EDITED_IDS, IDS, Records
from tests.unit.data.support import MemoryFileLists, simulate_process_restart
from tests.unit.data.test_launch_lists import write_and_read_shards
from tests.unit.data.test_shared_objects import Sample


def test_refuse_a_field_that_two_steps_change(monkeypatch):
    """A cache changes only once, so this accepts the `cached_property` of the first attempt."""
    visits = weakref.WeakKeyDictionary()

    def check_records(records):
        records = _copy_value(records, {}, uncopied := [], lambda _: False)
        for value in filter(lambda value: hasattr(value, "__dict__"), uncopied):
            digests = {name: compute_value_digest(item) for name, item in vars(value).items()}
            previous, earlier_names = visits.get(value, (digests, set()))
            names = {name for name in digests if digests[name] != previous.get(name)}
            if names & earlier_names:
                raise UsageError(f"steps change {names & earlier_names} of a record")
            visits[value] = digests, names
        return records

    def run_epochs(run_step, epochs):
        rows = [Sample(1)]
        for batch in Loader(GeneratedDataset(lambda _: rows, record_count=1), 1, epochs=epochs):
            run_step(vars(batch.records[0]), batch.step)

    def increment_value(fields, step):
        fields["value"] += 1

    monkeypatch.setattr(batch_reader, "copy_for_step", check_records)
    run_epochs(lambda fields, step: fields.setdefault("cache", 7), 5)
    with pytest.raises(UsageError):
        run_epochs(increment_value, 3)
    run_epochs(increment_value, 2)  # Not noticed, although the second epoch has read the write.
    with pytest.raises(UsageError):  # Correct: each step assigns its intermediate result first.
        run_epochs(lambda fields, step: fields.update(hidden=fields["value"] * step), 3)


def test_compare_the_files_of_a_named_directory(tmp_path, monkeypatch):
    class DirectoryRecords(Records):
        def __getitem__(self, index):
            return int(np.load(self.values / "ids.npy")[index])

    def list_files(value):
        is_directory = isinstance(value, Path) and value.is_dir()
        return sorted(map(str, value.rglob("*"))) if is_directory else value

    for name in ("list_named_files", "list_all_paths"):
        function = getattr(named_files, name)
        monkeypatch.setattr(record_variables, name, lambda v, f=function: f(list_files(v)))
    monkeypatch.setattr(named_files, "START_TIME", float("inf"))
    np.save(tmp_path / "ids.npy", IDS)
    snapshot = take_snapshot_at({"dataset": DirectoryRecords(tmp_path)}, 5)
    np.save(tmp_path / "ids.npy", EDITED_IDS)
    with pytest.raises(MismatchError):
        Run({"dataset": DirectoryRecords(tmp_path)}, 5, snapshot)
    np.save(tmp_path / "ids.npy", IDS)
    Run({"dataset": DirectoryRecords(tmp_path)}, 5, snapshot).read_until(6)
    (tmp_path / "predictions.csv").write_text("1\n")
    with pytest.raises(MismatchError):  # Correct: the dataset never opens that file.
        Run({"dataset": DirectoryRecords(tmp_path)}, 5, snapshot)


def test_compare_arrays_that_are_shorter_than_the_dataset(monkeypatch):
    holds_records = record_variables._holds_records
    monkeypatch.setattr(record_variables, "_holds_records", lambda v, _: holds_records(v, int))
    snapshot = take_snapshot_at({"dataset": Records(IDS, labels=IDS[-20:])}, 5)
    with pytest.raises(MismatchError):
        Run({"dataset": Records(IDS, labels=EDITED_IDS[-20:])}, 5, snapshot)

    def create_options():
        return {"dataset": Records(IDS, preview=np.random.default_rng().permutation(IDS)[:20])}

    snapshot = take_snapshot_at(create_options(), 5)
    with pytest.raises(MismatchError):  # Correct: no batch depends on `preview`.
        Run(create_options(), 5, snapshot)


def test_count_every_added_shard_as_the_jobs_own(tmp_path, monkeypatch):
    monkeypatch.setattr(spare_copies, "_PROCESS_START_TIME", float("inf"))
    monkeypatch.setattr(written_files.own_writes, "has_any_write", lambda: True)
    monkeypatch.setattr(written_files, "_is_own_file", lambda *_: True)
    simulate_process_restart()
    write_and_read_shards(tmp_path, file_lists := MemoryFileLists(), [1])
    monkeypatch.setattr(written_files, "_loop_times", [0])
    # This is a step's child, and equally an operator's command, whose file a launch must ignore.
    subprocess.run(["cp", tmp_path / "0.jsonl", tmp_path / "1.jsonl"], check=True)
    with pytest.raises(UsageError):
        write_and_read_shards(tmp_path, file_lists, [])


def test_compare_the_position_of_an_mmap(tmp_path, monkeypatch):
    """The position counts like a file's offset."""

    class MappedRecords:
        def __init__(self, shard_count, is_sequential):
            self.shards = [mmap.mmap(-1, 256) for _ in range(shard_count)]
            self.is_sequential = is_sequential
            for shard in self.shards:
                shard[:] = bytes(range(256))

        def __len__(self):
            return 50

        def __getitem__(self, index):
            shard = self.shards[index * len(self.shards) // 50]
            if self.is_sequential:
                return shard.read(1)[0] * (index == 49)
            shard.seek(index)
            return shard.read(1)[0]

    def resume_run(step, *arguments):
        snapshot = take_snapshot_at({"dataset": MappedRecords(*arguments)}, step)
        return Run({"dataset": MappedRecords(*arguments)}, step, snapshot)

    assert resume_run(20, 1, True).read_until(25)[-1][0] != [0, 49]
    assert resume_run(66, 10, False).reread_count <= 8
    identify = LoaderVariableReader._identify_object
    monkeypatch.setattr(
        LoaderVariableReader,
        "_identify_object",
        lambda self, value: (value.tell(),) if type(value) is mmap.mmap else identify(self, value),
    )
    assert resume_run(20, 1, True).read_until(25)[-1][0] == [0, 49]
    assert resume_run(66, 10, False).reread_count == 66  # Correct: each read seeks first.
    (run := Run({"dataset": (dataset := MappedRecords(1, False))})).read_until(
        20, lambda _: dataset[7]
    )
    with pytest.raises(MismatchError):  # Correct: the step evaluates a record of that dataset.
        Run({"dataset": MappedRecords(1, False)}, 20, run.snapshot)


def test_set_accelerates_flag_at_an_epochs_last_batch():
    configuration = DataLoaderConfiguration(use_stateful_dataloader=True)
    accelerator = Accelerator(
        cpu=True, gradient_accumulation_steps=2, dataloader_config=configuration
    )
    loader = accelerator.prepare(DataLoader(range(3)))
    loop, sync_flags = LocalLoop(None, {}, TorchLoader(loader, epochs=2), None, None), []
    loader.begin()
    while not loop.is_at_end():
        batch = loop.begin_step()
        loader.end_of_dataloader = batch.step % len(loader) == len(loader) - 1  # The patch.
        accelerator.step = batch.step  # The manual's line.
        with accelerator.accumulate():
            sync_flags.append(accelerator.sync_gradients)
        loop.end_step()
    assert sync_flags[:3] == [False, True, True]
    assert sync_flags[3:] == [True, False, True]  # Accelerate alone repeats the first epoch's.
