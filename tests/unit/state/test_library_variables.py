"""Objects of libraries outside the state: changes are named at any size, and few are exempt."""

import codecs
import collections
import configparser
import csv
import functools
import gzip
import io
import logging
import queue
import random
import re
import sqlite3
import tempfile
import textwrap
import threading
import time
import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from rich.progress import Progress

from stepmark.state.variables import snapshot_costs
from tests.unit.state.helpers import LocalWorker, check_job, list_lost_names


def check_declaration(job, expected_names):
    """The job is refused with these names, and resumes identically once it declares them."""
    assert list_lost_names(job, []) == expected_names
    check_job(job, expected_names)


def test_changes_inside_library_objects_are_named():
    def train(worker):
        recent, counts = queue.PriorityQueue(), collections.UserDict()
        layers, wrapper = collections.ChainMap({}, {"a": 1}), textwrap.TextWrapper()
        parser, local, event = configparser.ConfigParser(), threading.local(), threading.Event()
        pattern, best = None, {"pattern": re.compile("")}
        for step in worker.steps({}):
            recent.put(-step)
            counts[step % 2] = local.step = step
            layers["a"] += step
            wrapper.width -= step
            parser.read_dict({"section": {"step": step}})
            event.set()
            best["pattern"] = pattern = pattern or re.compile("a")

    expected = "best counts event layers local parser pattern recent wrapper"
    assert " ".join(list_lost_names(train)) == expected


def test_only_the_global_generators_continue_outside_the_state():
    stats = pytest.importorskip("scipy.stats")

    def train(worker):
        shared, seeded, draw_number = stats.norm(0, 2), stats.norm(0, 2), random.gauss
        seeded.random_state = np.random.default_rng(1)
        for _ in worker.steps(state := [0.0]):
            state[0] += shared.rvs() + seeded.rvs() + draw_number()

    assert list_lost_names(train) == ["seeded"]


def test_cache_of_a_function_is_named():
    def train(worker):
        @functools.lru_cache(maxsize=8)
        def draw_number(_token):
            return np.random.random()

        for step in worker.steps({}):
            draw_number(step % 2)

    assert list_lost_names(train) == ["draw_number"]


def test_usual_logging_needs_no_declaration(tmp_path):
    tqdm = pytest.importorskip("tqdm").tqdm

    def train(worker):
        directory, logger, lock = Path(tmp_path), logging.getLogger("job"), threading.Lock()
        with (
            (directory / "log.csv").open("a") as file,
            codecs.StreamReaderWriter(
                (directory / "log.txt").open("ab"), *codecs.lookup("utf-8")[2:]
            ) as text,  # The result of codecs.open, which Python 3.14 deprecates.
            gzip.open(directory / "log.gz", "at") as compressed,
            tempfile.NamedTemporaryFile("w") as temporary,
            ThreadPoolExecutor(1) as executor,
        ):
            writer = csv.writer(file)
            bar = tqdm(worker.steps(state := [0]), file=io.StringIO())
            wall_time, counter = time.time(), time.perf_counter()
            for step in bar:
                with lock:
                    state[0] += executor.submit(abs, step).result()
                writer.writerow([wall_time, counter])
                for output in (text, compressed, temporary):
                    print(directory, file=output)
                logger.debug("step %d", step)
                bar.set_postfix(step=step)
                wall_time, counter = time.time(), time.perf_counter()
        return state

    check_job(train, step_count=3)


def test_tensorboard_needs_no_declaration(tmp_path):
    tensorboard = pytest.importorskip("torch.utils.tensorboard")

    def train(worker):
        with tensorboard.SummaryWriter(tmp_path) as writer:
            for step in worker.steps(state := [0]):
                state[0] += step
                writer.add_scalar("total", state[0], step)
        return state

    check_job(train, step_count=3)


def test_setting_in_the_range_of_the_monotonic_clock_is_named():
    def train(worker):
        temperature = round(time.monotonic() - 0.1, 1)
        for _ in worker.steps({}):
            temperature += 1e-6

    assert list_lost_names(train) == ["temperature"]


def test_reader_opens_its_shard_again(tmp_path):
    class Reader:
        index = file = None

        def read_byte(self, index, offset):
            if index != self.index:
                self.index, self.file = index, (tmp_path / str(index)).open("rb")
            self.file.seek(offset)
            return self.file.read(1)

    def train(worker, process_local):
        reader = Reader()
        for step in worker.steps(state := [], process_local=process_local):
            state.append(reader.read_byte(*divmod(step, 3)))
        return state

    (tmp_path / "0").write_text("abc")
    (tmp_path / "1").write_text("def")
    check_declaration(train, ["reader.file", "reader.index"])


def test_progress_task_is_added_again():
    def train(worker, process_local):
        progress, tasks = Progress(disable=True), {}
        for step in worker.steps(state := [], process_local=process_local):
            if (epoch := step // 3) not in tasks:
                tasks[epoch] = progress.add_task(str(epoch))
            progress.advance(tasks[epoch])
            state.append(step)
        return state

    check_declaration(train, ["tasks"])


def test_header_is_written_again(tmp_path):
    def train(worker, process_local):
        has_header = False
        with (tmp_path / "log.csv").open("w") as file:
            for step in worker.steps({}, process_local=process_local):
                if not has_header:
                    has_header = bool(csv.writer(file).writerow(["step"]))
                csv.writer(file).writerow([step])
        return (tmp_path / "log.csv").read_text().split()

    assert list_lost_names(train, []) == ["has_header"]
    assert LocalWorker(4, [2]).run_job(train, ["has_header"]) == ["step", "2", "3"]


def test_session_is_initialized_again():
    class Trainer:
        def __init__(self):
            self.is_initialized, self.session = False, None

        def train(self, worker, process_local):
            for step in worker.steps(state := [], process_local=process_local):
                if not self.is_initialized:
                    self.is_initialized, self.session = True, logging.getLogger("run")
                self.session.debug("step %d", step)
                state.append(step)
            return state

    check_declaration(
        lambda *arguments: Trainer().train(*arguments), ["self.is_initialized", "self.session"]
    )


def test_unchanged_database_cursor_resumes_once_declared():
    def train(worker, process_local):
        cursor = sqlite3.connect(":memory:").cursor()
        for step in worker.steps(state := [], process_local=process_local):
            state.append(cursor.execute("SELECT ?", [step]).fetchone())
        return state

    check_declaration(train, ["cursor"])


def test_snapshot_holds_no_secret():
    def train(worker):
        token = "first-secret"
        batches = worker.steps(state := {"run_id": 7})
        headers = {"Authorization": token, "Run-Id": state["run_id"]}
        for _ in batches:
            token = "second-secret"
        return headers

    (worker := LocalWorker(2, [9])).run_job(train)
    assert worker.loop_state.changed_names == ["token"]
    assert b"secret" not in bytes(worker.snapshot)


def test_flag_that_guards_a_decay_and_a_log_is_named(tmp_path):
    def train(worker):
        is_decayed, log = False, None
        for step in worker.steps(state := {"rate": 1.0}):
            if step >= 2 and not is_decayed:
                state["rate"] /= 10
                is_decayed, log = True, (tmp_path / "log").open("w")
        return log

    assert list_lost_names(train) == ["is_decayed", "log"]


def test_last_of_257_generators_is_named():
    def train(worker):
        rngs = np.random.default_rng(0).spawn(257)
        for _ in worker.steps({}):
            rngs[-1].random()

    assert list_lost_names(train) == ["rngs"]


def test_string_cell_after_row_256_is_named():
    pandas = pytest.importorskip("pandas")

    def train(worker):
        table = pandas.DataFrame({"label": ["a"] * 1000})
        for step in worker.steps({}):
            table.loc[900 + step, "label"] = "b"

    assert list_lost_names(train) == ["table"]


@pytest.mark.parametrize(
    "create_grid", [lambda: np.zeros((999, 2)), lambda: [[0] for _ in range(999)]]
)
@pytest.mark.parametrize("first_index", [None, 0])
def test_item_that_the_loop_adds_to_the_state_names_its_container(create_grid, first_index):
    def train(worker):
        grid = create_grid()
        state = {} if first_index is None else {"row": grid[first_index]}
        for _ in worker.steps(state):
            state["row"] = grid[300]

    assert list_lost_names(train) == ["grid"]


class Node:
    def __init__(self):
        self.neighbours = {}


def create_mesh():
    nodes = {position: Node() for position in np.ndindex(100, 100)}
    for (row, column), node in nodes.items():
        positions = [(row - 1, column), (row + 1, column), (row, column - 1), (row, column + 1)]
        node.neighbours = [nodes[position] for position in positions if position in nodes]
    return list(nodes.values())


def create_trie():
    root, generator = Node(), random.Random(0)
    for _ in range(50_000):
        node = root
        for letter in generator.choices("abcdefghijklmnopqrstuvwxyz", k=6):
            node = node.neighbours.setdefault(letter, Node())
    return [root]


def create_table():
    return pytest.importorskip("pandas").DataFrame({"a": np.arange(5_000_000), "b": 1.0, "c": "x"})


@pytest.mark.parametrize("save_variables", [True, False])
def test_constant_mesh_takes_little_memory(save_variables):
    def train(worker, mesh):
        for _ in worker.steps({}, save_variables=save_variables):
            pass

    mesh = create_mesh()
    tracemalloc.start()
    try:
        LocalWorker(1, [9]).run_job(train, mesh)
        assert tracemalloc.get_traced_memory()[1] < 50e6
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("create_constant", [create_trie, create_table])
def test_expensive_constant_is_reported_once_until_declared(create_constant, capsys, monkeypatch):
    def train(worker, constant, process_local):
        for _ in worker.steps({}, process_local=process_local):
            pass

    monkeypatch.setattr(
        snapshot_costs, "EXPENSIVE_SECONDS", 0.001
    )  # Independent of the machine's speed.
    constant = create_constant()
    LocalWorker(4, [9]).run_job(train, constant, [])
    assert capsys.readouterr().err.count('process_local=["constant"]') == 1
    LocalWorker(4, [1]).run_job(train, constant, ["constant"])
    assert "that constant is" not in capsys.readouterr().err
