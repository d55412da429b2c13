"""Corners of the state. docs/known-issues.md describes those that are marked `known_issue`."""

import _random
import calendar
import ctypes
import io
import mmap
import os
import shutil
import sys
from contextlib import suppress
from functools import partial

import numpy as np
import pytest

from stepmark.errors import UsageError
from stepmark.state import compute_state_digests
from stepmark.state.snapshot import regions
from stepmark.state.snapshot.origins import Origins
from stepmark.state.variables import constant_links, mapped_files
from tests.unit.state.helpers import (
    LocalWorker,
    LostVariablesError,
    check_job,
    restore_copy,
    take_snapshot,
)

known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


class Member:
    def __init__(self, index):
        self.index = index


def check_exact_or_refused(job, *arguments):
    with suppress(LostVariablesError):
        check_job(job, *arguments)


def test_list_of_a_listed_constant_keeps_its_identity():
    def run_job(worker):
        routes, state = [[0], [1]], {}
        for _ in worker.steps(state, process_local=["routes"]):
            state.setdefault("best", routes[1])
            state["is_same"] = state["best"] is routes[1]
        return state["is_same"]

    check_job(run_job)


def test_repeated_step_adds_once_to_a_mapped_file(tmp_path):
    def run_job(worker):
        counts = np.memmap(tmp_path / "counts", np.int64, "r+")
        for _ in worker.steps({}):
            counts += 1
        return int(counts[0])

    (tmp_path / "counts").write_bytes(bytes(8))
    (first := LocalWorker(3, kill_steps=[-1])).run_job(run_job)
    with suppress(LostVariablesError):
        for _ in range(2):  # The first process is killed after step 3, before its snapshot.
            second = LocalWorker(4)
            second.snapshot = first.snapshot
            assert second.run_job(run_job) == 4


def test_refreshed_secret_with_an_unusual_name_is_not_saved():
    class Client:
        def state_dict(self):
            return {}

        def load_state_dict(self, _state):
            pass

    def run_job(worker):
        state = {"client": Client()}
        for _ in worker.steps(state):
            state["client"].header_value = "a refreshed secret"

    (worker := LocalWorker(2, kill_steps=[-1])).run_job(run_job)
    assert b"a refreshed secret" not in bytes(worker.snapshot)


@known_issue
def test_global_of_a_library_is_not_lost(monkeypatch):
    def run_job(worker):
        calendar.setfirstweekday(0)
        for _ in worker.steps({}):
            calendar.setfirstweekday(calendar.firstweekday() + 1)
        return calendar.firstweekday()

    monkeypatch.setattr(calendar.c, "firstweekday", 0)
    check_exact_or_refused(run_job)


@known_issue
def test_shared_tuples_are_saved_once():
    def measure_snapshot(depth):
        value = []
        for _ in range(depth):
            value = (value, value)
        return len(take_snapshot({"value": value}))

    assert measure_snapshot(12) < 4 * measure_snapshot(6)


@known_issue
def test_state_in_a_c_library_is_not_lost():
    def run_job(worker):
        ctypes.CDLL(None).srand(1)
        for _ in worker.steps(state := []):
            state.append(ctypes.CDLL(None).rand())
        return state

    check_exact_or_refused(run_job)


def test_environment_variable_with_a_computed_name_is_not_lost(monkeypatch):
    def run_job(worker):
        os.environ["columns".upper()] = "1"
        for _ in worker.steps({}):
            os.environ["columns".upper()] = str(shutil.get_terminal_size().columns + 1)
        return shutil.get_terminal_size().columns

    monkeypatch.setenv("columns".upper(), "1")
    check_exact_or_refused(run_job)


@known_issue
def test_digest_of_equal_members_that_only_sets_reach_is_independent_of_addresses():
    class Vertex:
        pass

    vertices, digests = {Vertex(), Vertex()}, []
    for first, second in (list(vertices), list(vertices)[::-1]):
        first.history, first.neighbors = [1], {second}
        second.history, second.neighbors = [2], {first}
        digests.append(compute_state_digests({"vertices": vertices}))
    assert digests[0] == digests[1]


@known_issue
def test_deep_value_is_saved(request):
    request.addfinalizer(partial(sys.setrecursionlimit, sys.getrecursionlimit()))
    sys.setrecursionlimit(1000)  # A library may have changed this default.
    value = []
    for _ in range(300):
        value = (value,)
    try:
        restore_copy({10: value})
    except (UsageError, ValueError) as error:
        raise AssertionError(error) from error


def test_shuffled_loader_that_a_step_creates_continues_its_order():
    torch = pytest.importorskip("torch")

    def run_job(worker):
        state, loaders = {"orders": []}, {}
        for _ in worker.steps(state, process_local=["loaders"]):
            if not loaders:
                generator = torch.Generator().manual_seed(0)
                loaders[0] = torch.utils.data.DataLoader(range(8), 8, True, generator=generator)
            state["orders"].append(next(iter(loaders[0])).tolist())
        return state["orders"]

    check_exact_or_refused(run_job)


def test_nested_generator_of_a_loader_continues_its_draws():
    torch = pytest.importorskip("torch")

    class Noise(torch.utils.data.Dataset):
        def __init__(self):
            self.generator = torch.Generator().manual_seed(0)

        def __len__(self):
            return 2

        def __getitem__(self, index):
            return torch.randint(1000, (), generator=self.generator)

    def run_job(worker):
        loader = torch.utils.data.DataLoader(torch.utils.data.ConcatDataset([Noise()]), 2)
        for _ in worker.steps(state := [], process_local=["loader"]):
            state.append(next(iter(loader)).tolist())
        return state

    check_exact_or_refused(run_job)


def test_local_that_a_later_step_reads_is_kept_or_named():
    def run_job(worker):
        for step in worker.steps(state := {}):
            if step == 1:
                threshold = 0.5
            if step == 5:
                state["result"] = threshold
        return state

    check_job(run_job)


@pytest.mark.parametrize(
    "size",
    [2, pytest.param(10_000, marks=pytest.mark.xfail(strict=True, raises=UnboundLocalError))],
)
def test_array_that_a_later_step_reads_is_kept_or_named(size):
    def run_job(worker):
        for step in worker.steps(state := {}):
            if step == 1:
                thresholds = np.ones(size)
            if step == 5:
                state["result"] = thresholds.tolist()
        return state

    check_exact_or_refused(run_job)


@known_issue
def test_count_of_a_progress_bar_is_not_lost():
    tqdm = pytest.importorskip("tqdm").tqdm

    def run_job(worker):
        bar = tqdm(file=io.StringIO())
        for _ in worker.steps({}):
            bar.update()
        return bar.n

    check_exact_or_refused(run_job)


@known_issue
def test_repeated_step_appends_once_to_a_file(tmp_path):
    def run_job(worker):
        for step in worker.steps({}):
            with open(tmp_path / "steps", "a") as file:
                file.write(str(step))

    (first := LocalWorker(1, [-1])).run_job(run_job)
    for _ in range(2):
        (second := LocalWorker(2)).snapshot = first.snapshot
        second.run_job(run_job)
    assert (tmp_path / "steps").read_text() == "01"


@known_issue
def test_set_of_objects_that_hash_by_identity_keeps_its_order():
    def run_job(worker):
        for _ in worker.steps(state := {}):
            members = state.setdefault("members", {Member(index) for index in range(1000)})
            order = state.setdefault("order", [member.index for member in members])
        return [member.index for member in state["members"]] == order

    assert LocalWorker(2, [1]).run_job(run_job)


@known_issue
def test_secret_that_state_dict_returns_is_not_stored():
    class Client:
        def state_dict(self):
            return {"access_token": "a returned secret"}

        def load_state_dict(self, _state):
            pass

    assert b"a returned secret" not in bytes(take_snapshot({"client": Client()}))


@known_issue
def test_secret_in_the_attribute_of_a_module_is_not_stored():
    torch = pytest.importorskip("torch")

    def run_job(worker):
        for _ in worker.steps(state := {"model": torch.nn.Identity()}):
            state["model"].ticket = "a refreshed secret"

    (worker := LocalWorker(1, kill_steps=[-1])).run_job(run_job)
    assert b"a refreshed secret" not in bytes(worker.snapshot)


@known_issue
def test_stored_job_keeps_or_names_an_environment_variable_with_a_computed_name(monkeypatch):
    def run_job(worker):
        os.environ["columns".upper()] = "1"
        for _ in worker.steps({}, rules_version=4):
            os.environ["columns".upper()] = str(shutil.get_terminal_size().columns + 1)
        return shutil.get_terminal_size().columns

    monkeypatch.setenv("columns".upper(), "1")
    check_exact_or_refused(run_job)


@known_issue
def test_repeated_step_adds_once_to_a_mapped_file_whose_writes_are_listed(tmp_path):
    def run_job(worker):
        counts = np.memmap(tmp_path / "counts", np.int64, "r+")
        for _ in worker.steps({}, process_local=["counts<writes>"]):
            counts += 1
        return int(counts[0])

    (tmp_path / "counts").write_bytes(bytes(8))
    (first := LocalWorker(3, kill_steps=[-1])).run_job(run_job)
    for _ in range(2):
        (second := LocalWorker(4)).snapshot = first.snapshot
        assert second.run_job(run_job) == 4


@known_issue
def test_list_of_a_listed_constant_keeps_its_identity_after_a_write():
    def run_job(worker):
        routes, state = [[0], [1]], {}
        for step in worker.steps(state, process_local=["routes"]):
            state.setdefault("best", routes[1]).append(step)
            state["is_same"] = state["best"] is routes[1]
        return state["is_same"]

    check_exact_or_refused(run_job)


@known_issue
def test_c_part_of_an_object_with_python_fields_is_not_lost():
    class Simulator(_random.Random):
        pass

    def run_job(worker):
        simulator = Simulator(1)
        simulator.name = "simulator"
        for _ in worker.steps(state := []):
            state.append(simulator.random())
        return state

    check_exact_or_refused(run_job)


@known_issue
def test_position_of_an_mmap_is_not_lost(tmp_path):
    def run_job(worker):
        with open(tmp_path / "input", "rb") as file:
            mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
        for _ in worker.steps(state := []):
            state.append(mapping.read(1))
        return state

    (tmp_path / "input").write_bytes(bytes(range(8)))
    check_exact_or_refused(run_job)


@known_issue
def test_write_to_a_large_mapped_file_that_keeps_its_time_is_named(tmp_path):
    def run_job(worker):
        os.utime(tmp_path / "counts", (0, 0))
        counts = np.memmap(tmp_path / "counts", np.int64, "r+")
        for _ in worker.steps({}):
            counts[0] += 1
            os.utime(tmp_path / "counts", (0, 0))  # tmpfs leaves it unchanged.

    (tmp_path / "counts").write_bytes(bytes(mapped_files.SMALL_FILE_BYTES + 8))
    (worker := LocalWorker(1, [-1])).run_job(run_job)
    assert worker.loop_state.changed_names == ["counts<writes>"]


@known_issue
def test_late_item_of_a_large_listed_constant_keeps_its_identity(monkeypatch):
    def run_job(worker):
        routes, state = [[index] for index in range(100)], {}
        for _ in worker.steps(state, process_local=["routes"]):
            state["is_same"] = state.setdefault("best", routes[-1]) is routes[-1]
        return state["is_same"]

    monkeypatch.setattr(constant_links, "MAX_ITEM_COUNT", 10)
    check_exact_or_refused(run_job)


@known_issue
def test_switched_submodule_is_restored_from_a_snapshot_without_its_layout(monkeypatch):
    torch = pytest.importorskip("torch")

    def run_job(worker):
        heads = torch.nn.ModuleList(torch.nn.PReLU(init=index) for index in range(2))
        model = torch.nn.Sequential(heads[0])
        for _ in worker.steps([heads, model]):
            model[0] = heads[1]
        return [head.weight.item() for head in heads]

    with monkeypatch.context() as patch:  # As in release 0.5.0.
        patch.setattr(Origins, "find_submodule_changes", lambda *_, **__: None)
        (first := LocalWorker(1, [-1])).run_job(run_job)
    (second := LocalWorker(2)).snapshot = first.snapshot
    assert second.run_job(run_job) == [0, 1]


@known_issue
@pytest.mark.filterwarnings("ignore:The given NumPy array is not writable")
def test_restore_does_not_write_to_a_tensor_in_a_read_only_mapping(tmp_path, monkeypatch):
    """The assertion precedes the copy, which would end the process with SIGSEGV."""
    torch = pytest.importorskip("torch")
    np.save(path := tmp_path / "table.npy", np.arange(4.0))
    table, run_copies = np.load(path, mmap_mode="r"), regions.run_copies

    def check_copies(copies, thread_count):
        assert table.ctypes.data not in [destination for destination, _, _ in copies]
        run_copies(copies, thread_count)

    monkeypatch.setattr(regions, "run_copies", check_copies)
    (restored,) = restore_copy([torch.from_numpy(np.load(path))], [torch.from_numpy(table)])
    assert restored.tolist() == [0, 1, 2, 3]


@pytest.mark.parametrize("mode", ["r+", pytest.param("r", marks=known_issue)])
def test_read_only_view_of_a_mapped_file_has_later_writes(tmp_path, mode):
    def run_job(worker):
        output = np.load(path, mmap_mode="r+")
        state = {"table": np.asarray(np.load(path, mmap_mode=mode))}
        for step in worker.steps(state, process_local=["output<writes>"]):
            output[:] = step
        return state["table"].tolist()

    np.save(path := tmp_path / "table.npy", np.zeros(1))
    expected = LocalWorker(4).run_job(run_job)
    with suppress(LostVariablesError):
        assert LocalWorker(4, kill_steps=[2]).run_job(run_job) == expected
