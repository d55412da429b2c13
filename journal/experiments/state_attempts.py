"""Fixes of open bugs in `state/` that were tried and dropped. Each test applies one as a patch.

It shows that the patch handles the bug, and then the correct job that it refuses or gets wrong.
Run it with `scripts/test journal/experiments/state_attempts.py`.
"""

import _random
import calendar
import io
import mmap
import os
import socket
import sys
from collections import defaultdict

import numpy as np
import pytest
import torch
from tqdm import tqdm

from stepmark.errors import MismatchError
from stepmark.state.snapshot import builder, restore
from stepmark.state.snapshot.graph import Graph
from stepmark.state.variables import mapped_files, scopes
from stepmark.state.variables.check import VariableCheck
from stepmark.state.variables.environment import EnvironmentCheck
from stepmark.state.variables.reader import VariableReader
from stepmark.state.variables.variable_digest import VariableDigester
from tests.unit.state import helpers
from tests.unit.state.helpers import LocalWorker, check_job, list_lost_names, take_snapshot
from tests.unit.state.resharding.resize_runs import resize_ranks, save_ranks


@pytest.fixture(autouse=True)
def use_this_module_as_job(monkeypatch):
    monkeypatch.setattr(helpers, "is_job_module", lambda name: name == __name__)


def test_comparing_the_globals_of_libraries_refuses_a_cache(monkeypatch):
    def read_globals():
        return {
            f"{module_name}.{name}": value
            for module_name, module in list(sys.modules.items())
            for name, value in list(getattr(module, "__dict__", {}).items())
            if type(value) in (bool, int, str, type(None))
        }

    def start_loop(self, *arguments):
        self.initial_globals = read_globals()
        return original_start(self, *arguments)

    def compare_variables(self, graph):
        original_compare(self, graph)
        current = read_globals()
        self.report_names(n for n, v in self.initial_globals.items() if current.get(n, v) != v)

    def change_setting(worker):
        for step in worker.steps({}):
            calendar.January = step

    def use_temporary_directory(worker):
        sys.modules["tempfile"].tempdir = None  # As in a new process.
        for _ in worker.steps({}):
            sys.modules["tempfile"].gettempdir()

    monkeypatch.setattr(calendar, "January", 1, raising=False)
    check_job(use_temporary_directory)
    original_start, original_compare = VariableCheck.start_loop, VariableCheck.compare_variables
    monkeypatch.setattr(VariableCheck, "start_loop", start_loop)
    monkeypatch.setattr(VariableCheck, "compare_variables", compare_variables)
    assert "calendar.January" in list_lost_names(change_setting)
    assert "tempfile.tempdir" in list_lost_names(use_temporary_directory)


def test_reading_the_position_of_an_mmap_refuses_a_job_that_seeks(monkeypatch, tmp_path):
    def read_bytes(worker, seeks):
        with open(tmp_path / "input", "rb") as file:
            mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
        for step in worker.steps(state := []):
            if seeks:
                mapping.seek(step)
            state.append(mapping.read(1))
        return state

    (tmp_path / "input").write_bytes(bytes(range(8)))
    check_job(read_bytes, True)
    monkeypatch.setattr(VariableDigester, "_split_mapping", lambda _, __, m: (m.tell(), ()))
    assert list_lost_names(read_bytes, False) == list_lost_names(read_bytes, True) == ["mapping"]


def test_reading_the_count_of_a_progress_bar_refuses_every_bar(monkeypatch):
    def show_progress(worker):
        bar = tqdm(file=io.StringIO())
        for _ in worker.steps({}):
            bar.update()

    def compute_digest(self, value):
        return value.n if type(value) is tqdm else original(self, value)

    check_job(show_progress)
    original = VariableReader.compute_digest
    monkeypatch.setattr(VariableReader, "compute_digest", compute_digest)
    assert list_lost_names(show_progress) == ["bar"]


def test_naming_unreadable_c_parts_refuses_a_socket(monkeypatch):
    def split_object(self, value):
        token, parts = original(self, value)
        if token == type(value).__name__ and type(value).__basicsize__ > 2 * object.__basicsize__:
            self.opaque_classes.add(Simulator)  # Any class that is no exempt handle.
        return token, parts

    class Simulator(_random.Random):
        def __init__(self):
            self.name = "simulator"

    class Connection(socket.socket):
        pass

    def simulate(worker):
        simulator = Simulator()
        for _ in worker.steps({}):
            simulator.random()

    def report_progress(worker):
        with Connection(socket.AF_UNIX) as connection:
            for _ in worker.steps({}):
                connection.fileno()

    check_job(simulate)
    check_job(report_progress)
    original = VariableDigester._split_object
    monkeypatch.setattr(VariableDigester, "_split_object", split_object)
    assert list_lost_names(simulate) == ["simulator"]
    assert list_lost_names(report_progress) == ["connection"]


def test_refusing_a_changed_object_of_a_listed_variable_refuses_a_buffer(monkeypatch):
    def has_equal_contents(linked, built):
        if linked is not None and not original(linked, built):
            raise MismatchError("a step has written to an object of a listed variable")
        return linked is not None

    def train(worker, is_buffer):
        routes, state = [[0], [1]], {}
        for step in worker.steps(state, process_local=["routes"]):
            routes[1][0] = step if is_buffer else routes[1][0] + 1
            state["latest"] = routes[1]
        return state

    check_job(train, True)
    original = builder._has_equal_contents
    monkeypatch.setattr(builder, "_has_equal_contents", has_equal_contents)
    for is_buffer in (False, True):
        with pytest.raises(MismatchError):
            check_job(train, is_buffer)


def test_hashing_every_mapped_file_reads_a_constant_corpus_at_each_snapshot(monkeypatch, tmp_path):
    def read_corpus(worker):
        corpus = np.memmap(tmp_path / "corpus", np.uint8, "r+")
        for step in worker.steps(state := []):
            state.append(int(corpus[step]))

    def count_hashed_blocks():
        offsets.clear()
        LocalWorker(3, [-1]).run_job(read_corpus)
        return len(offsets)

    (tmp_path / "corpus").write_bytes(b"x" * (8 << 20))
    os.utime(tmp_path / "corpus", (0, 0))
    offsets = []
    monkeypatch.setattr(mapped_files, "_hash_block", lambda _, offset: offsets.append(offset))
    assert count_hashed_blocks() == 0
    monkeypatch.setattr(mapped_files, "SMALL_FILE_BYTES", sys.maxsize)
    assert count_hashed_blocks() == 8 * 4


def test_refusing_like_shaped_layers_refuses_an_extension(monkeypatch):
    def check_list_orders(structure, buffer, read_bytes, origins):
        for module in origins.objects.values():
            if isinstance(module, torch.nn.ModuleList | torch.nn.Sequential):
                shapes = [tuple(p.shape for p in layer.parameters()) for layer in module]
                if len(set(shapes)) < len(shapes):
                    raise MismatchError("the layers may have been reordered")

    def train(worker, index):
        heads = torch.nn.ModuleList(torch.nn.PReLU(init=0) for _ in range(2))
        for _ in worker.steps({"heads": heads}):
            heads[index].weight.data += 1
        return heads[index].weight.item()

    def resume_job(index):
        (first := LocalWorker(3, [-1], "old")).run_job(train, 0)
        (second := LocalWorker(6, (), "new")).snapshot = first.snapshot
        return second.run_job(train, index)

    assert (resume_job(0), resume_job(1)) == (6, 3)
    monkeypatch.setattr(restore, "check_list_orders", check_list_orders)
    for index in (1, 0):
        with pytest.raises(MismatchError):
            resume_job(index)


def test_accepting_equal_defaults_loses_one_that_changes_later(monkeypatch):
    def set_default(key, value):
        defaults[key].add(value)
        return original_set_default(key, value)

    def list_changed_keys(self):
        return {key for key in original_list_keys(self) if defaults[key] != {os.getenv(key)}}

    def train(worker, period):
        os.environ.pop("STEPMARK_TEST_PHASE", None)
        defaults.clear()
        for step in worker.steps(state := [], process_local=["defaults"]):
            state.append(os.environ.setdefault("STEPMARK_TEST_PHASE", str(step // period)))
        return state

    defaults, original_set_default = defaultdict(set), os.environ.setdefault
    original_list_keys = EnvironmentCheck._list_changed_keys
    monkeypatch.setenv("STEPMARK_TEST_PHASE", "")
    monkeypatch.setattr(os.environ, "setdefault", set_default)
    monkeypatch.setattr(EnvironmentCheck, "_list_changed_keys", list_changed_keys)
    check_job(train, 100)
    assert LocalWorker(6, [3]).run_job(train, 3) != LocalWorker(6).run_job(train, 3)


def test_ignoring_the_replaced_step_of_an_optimizer_changes_its_hooks(monkeypatch):
    from torch.optim.optimizer import register_optimizer_step_post_hook

    def train(worker):
        class Wrapper(torch.optim.Optimizer):
            def __init__(self):
                self.inner = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))])

            def __getattr__(self, name):
                return getattr(vars(self)["inner"], name)

            def step(self):
                self.inner.step()

        optimizer, calls = Wrapper(), []
        with register_optimizer_step_post_hook(lambda *_: calls.append(None)):
            for step in worker.steps([optimizer, calls]):
                if step == 0:
                    optimizer.load_state_dict(optimizer.state_dict())
                optimizer.step()
        return len(calls)

    def read_class_attributes(cls):
        return {name: value for name, value in original(cls).items() if name != "step"}

    assert "Wrapper.step" in list_lost_names(train)
    original = scopes.read_class_attributes
    monkeypatch.setattr(scopes, "read_class_attributes", read_class_attributes)
    assert (LocalWorker(6).run_job(train), LocalWorker(6, [3]).run_job(train)) == (12, 9)


def test_sharing_the_nodes_of_tuples_refuses_a_resize(monkeypatch):
    def add_object(self, value):
        if type(value) is not tuple:
            return original(self, value)
        references = vars(self).setdefault("tuple_references", {})
        if id(value) not in references:
            references[id(value)] = original(self, value)
        return references[id(value)]

    def run_steps(state, *_):
        state["best_shape"] = state["shape"] = (2, 3)

    def resize_job():
        parts = save_ranks(2, lambda *_: {}, run_steps)
        functions = {"shape": lambda old: old[0]}
        options = {"replicated_keys": ["best_shape"], "create_functions": lambda *_: functions}
        return resize_ranks(parts, 1, lambda *_: {}, **options)

    assert resize_job() == [{"best_shape": (2, 3), "shape": (2, 3)}]
    original, nested = Graph._add_object, []
    monkeypatch.setattr(Graph, "_add_object", add_object)
    for _ in range(12):
        nested = (nested, nested)
    assert len(take_snapshot({"value": nested})) < 4 * len(take_snapshot({"value": []}))
    with pytest.raises(MismatchError, match="another key holds the same object"):
        resize_job()
