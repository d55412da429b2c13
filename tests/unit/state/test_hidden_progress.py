"""Progress is named also where a library, a name or an earlier restore hides it."""

import bz2
import decimal
import hashlib
import hmac
import io
import logging
import lzma
import multiprocessing
import os
import tarfile
import tempfile
import threading
import types
import zipfile
import zlib

import numpy as np
import pytest

from stepmark.state.variables import library_values
from stepmark.state.variables.scopes import find_calling_module
from tests.unit.state.helpers import LocalWorker, LostVariablesError, check_job, list_lost_names

__event_count = 0
LIBRARY_SOURCE = """
import time

class Trainer:
    best = 0

    def fit(self, worker, **options):
        total, state = 0, {"total": 0}
        for step in worker.steps(state, loop_module=__name__, **options):
            state["total"] += step
            total, self.best = total + step, step
        return state

class Prefetcher:
    def __init__(self, batches):
        self.batches = batches

    def __next__(self):
        return fetch_batch(self.batches, time.process_time())

def fetch_batch(batches, start_time):
    return next(batches, None)

def consume_batches(batches):
    total = 0
    for step in batches:
        total += step
"""


def train_with_value(worker, create_value, use_value):
    value = create_value()
    for step in worker.steps(state := []):
        state.append(use_value(value, step))
    return state


def create_duckdb_table():
    connection = pytest.importorskip("duckdb").connect(config={"threads": 1})
    return connection.execute('CREATE TABLE "my ""t" AS SELECT 1 AS t, 2 AS x')


@pytest.mark.parametrize(
    "create_hasher",
    [hashlib.sha256, hashlib.blake2b, hashlib.shake_128, lambda: hmac.new(b"", digestmod="md5")],
)
def test_hash_object_is_named_only_if_it_changes(create_hasher):
    check_job(train_with_value, create_hasher, lambda hasher, _: hasher.copy().update(b"a"))
    names = list_lost_names(train_with_value, create_hasher, lambda hasher, _: hasher.update(b"a"))
    assert names == ["value"]


@pytest.mark.parametrize(
    "create_compressor", [zlib.compressobj, bz2.BZ2Compressor, lzma.LZMACompressor]
)
def test_compressor_is_named_only_if_it_changes(create_compressor):
    check_job(train_with_value, create_compressor, lambda *_: None, step_count=2)
    names = list_lost_names(train_with_value, create_compressor, lambda c, _: c.compress(b"a"))
    assert names == ["value"]


def test_open_zip_file_is_not_named_but_its_open_member_is(tmp_path):
    np.savez(path := f"{tmp_path}/arrays.npz", *np.arange(6))
    check_job(train_with_value, lambda: np.load(path), lambda file, step: int(file[f"arr_{step}"]))
    check_job(train_with_value, lambda: zipfile.ZipFile(path), lambda f, s: f.read(f"arr_{s}.npy"))
    names = list_lost_names(
        train_with_value,
        lambda: zipfile.ZipFile(path).open("arr_0.npy"),  # noqa: SIM115
        lambda file, _: file.read(1),
    )
    assert names == ["value"]


def test_open_npz_file_is_named_if_its_files_list_changes(tmp_path):
    np.savez(path := f"{tmp_path}/arrays.npz", *np.arange(6))
    names = list_lost_names(train_with_value, lambda: np.load(path), lambda f, _: f.files.pop(0))
    assert names == ["value"]


def test_environment_variable_is_named_only_if_the_job_has_its_name(monkeypatch):
    def train(worker, names):
        os.environ["STEPMARK_TEST_PHASE"] = "warm-up"
        for step in worker.steps({}, process_local=names):
            os.environ["STEPMARK_TEST_CHILD_SEED"] = str(step)
            os.environ.setdefault("STEPMARK_TEST_DEFAULT", "false")
            exec("os.environ.update(STEPMARK_TEST_LIBRARY=str(step))", {"os": os, "step": step})
            if step == 1:
                os.environ["STEPMARK_TEST_PHASE"] = "main"
        return os.environ["STEPMARK_TEST_PHASE"]

    for name in ("PHASE", "CHILD_SEED", "DEFAULT", "LIBRARY"):
        monkeypatch.setenv(f"STEPMARK_TEST_{name}", "")
        monkeypatch.delenv(f"STEPMARK_TEST_{name}")
    expected = [f"os.environ.STEPMARK_TEST_{name}" for name in ("CHILD_SEED", "DEFAULT", "PHASE")]
    assert list_lost_names(train, []) == expected
    assert LocalWorker(6, [5]).run_job(train, ["os.environ"]) == "warm-up"


def test_default_is_named_if_a_new_process_would_get_another_value(monkeypatch):
    def train(worker):
        os.environ["STEPMARK_TEST_RESET"] = "initial"
        for step in worker.steps(state := {}):
            state["late"] = os.environ.setdefault("STEPMARK_TEST_LATE", "a")
            state["reset"] = os.environ.setdefault("STEPMARK_TEST_RESET", "a")
            state["computed"] = os.environ.setdefault("STEPMARK_TEST_COMPUTED", "a" * (step + 1))
            state["read"] = os.getenv("STEPMARK_TEST_READ")
            state["default"] = os.environ.setdefault("STEPMARK_TEST_READ", "a")
            if step == 0:
                os.environ.setdefault("STEPMARK_TEST_TWICE", "b")
            state["twice"] = os.environ.setdefault("STEPMARK_TEST_TWICE", "a")
            if step == 3:
                os.environ["STEPMARK_TEST_LATE"], os.environ["STEPMARK_TEST_RESET"] = "b", "a"
            if step < 0:
                os.environ.update(STEPMARK_TEST_TWICE="", STEPMARK_TEST_COMPUTED="")
                os.environ["STEPMARK_TEST_READ"] = ""

    keys = [f"STEPMARK_TEST_{name}" for name in ("COMPUTED", "LATE", "READ", "RESET", "TWICE")]
    for index in range(len(keys)):  # A variable that holds a key would count as a read.
        monkeypatch.setenv(keys[index], "")
        monkeypatch.delenv(keys[index])
    assert list_lost_names(train) == [f"os.environ.{key}" for key in keys]


@pytest.mark.xfail(
    strict=True, raises=LostVariablesError, reason="unexecuted_assignment_refuses_setdefault"
)
def test_computed_default_is_not_named_if_its_assignment_never_runs(monkeypatch):
    def train(worker):
        for step in worker.steps(state := {}):
            if step < 0:
                os.environ["STEPMARK_TEST_PATH"] = "other"
            state["path"] = os.environ.setdefault("STEPMARK_TEST_PATH", os.getcwd())

    monkeypatch.setenv("STEPMARK_TEST_" + (name := "PATH"), "")
    monkeypatch.delenv(f"STEPMARK_TEST_{name}")
    LocalWorker(6, [5]).run_job(train)


@pytest.mark.xfail(
    strict=True, raises=LostVariablesError, reason="unexecuted_update_refuses_setdefault"
)
def test_computed_default_is_not_named_if_its_update_never_runs(monkeypatch):
    def train(worker):
        for step in worker.steps(state := {}):
            if step < 0:
                os.environ.update(STEPMARK_TEST_LOG_DIR="other")
            state["path"] = os.environ.setdefault("STEPMARK_TEST_LOG_DIR", os.getcwd())

    monkeypatch.setenv("STEPMARK_TEST_" + (name := "LOG_DIR"), "")
    monkeypatch.delenv(f"STEPMARK_TEST_{name}")
    LocalWorker(6, [5]).run_job(train)


def test_key_of_an_environment_update_is_named(monkeypatch):
    def train(worker):
        for step in worker.steps({}):
            os.environ.update({"STEPMARK_TEST_A": str(step)})
            os.environ.update({"STEPMARK_TEST_B": f"{step}", "STEPMARK_TEST_C": "1"})
            os.environ.update(STEPMARK_TEST_D=str(step))
            os.environ.update({"STEPMARK_TEST_E": os.environ["STEPMARK_TEST_E"] + "x"})
            os.environ.update(STEPMARK_TEST_F=os.getenv("STEPMARK_TEST_F") + "x")

    for suffix in "ABCDEF":
        monkeypatch.setenv(f"STEPMARK_TEST_{suffix}", "")
    assert list_lost_names(train) == [f"os.environ.STEPMARK_TEST_{s}" for s in "ABCDEF"]


@pytest.mark.parametrize("compression", ["gz", "bz2", "xz"])
def test_finished_streams_are_not_named(compression, tmp_path):
    def train(worker):
        with tarfile.open(f"{tmp_path}/archive", f"w|{compression}") as written:
            written.addfile(tarfile.TarInfo("empty"))
        with tarfile.open(f"{tmp_path}/archive", f"r|{compression}") as read:
            state = {"names": read.getnames()}
        for _ in worker.steps(state):
            pass
        return state

    check_job(train, step_count=2)


def test_globals_that_torch_compile_adds_are_not_named():
    torch = pytest.importorskip("torch")

    def train(worker):
        torch.compiler.reset()
        double = torch.compile(lambda tensor: tensor * abs(2), backend="eager")
        for step in worker.steps(state := []):
            state.append(double(torch.tensor(step)).item())
        return state

    check_job(train, step_count=2)


def test_duckdb_table_is_named_if_it_changes_or_has_a_pending_result():
    def read_row(connection, step):
        pending_rows = connection.fetchall() if step % 2 else []
        connection.execute('SELECT * FROM "my ""t"')
        return len(pending_rows)

    def update_row(connection, step):
        connection.execute('UPDATE "my ""t" SET x = ?', [step])

    worker = LocalWorker(4, [-1])  # A snapshot keeps the pending result.
    assert worker.run_job(train_with_value, create_duckdb_table, read_row) == [0, 1, 0, 1]
    assert worker.loop_state.changed_names == ["value"]
    assert list_lost_names(train_with_value, create_duckdb_table, update_row) == ["value"]


@pytest.mark.parametrize(
    "statement", ["CREATE TEMP TABLE seen (x INT)", "CREATE TABLE seen (x INT); BEGIN"]
)
def test_private_table_of_a_duckdb_connection_is_named_only_if_it_changes(statement):
    pytest.importorskip("duckdb", minversion="2")

    def create_connection():
        return create_duckdb_table().execute(f"{statement}; INSERT INTO seen VALUES (7)")

    def read_row(connection, _step):
        return connection.execute("SELECT x FROM seen").fetchall()

    def insert_row(connection, step):
        connection.execute("INSERT INTO seen VALUES (?)", [step])

    check_job(train_with_value, create_connection, read_row, step_count=3)
    assert list_lost_names(train_with_value, create_connection, insert_row) == ["value"]


def test_duckdb_connection_of_a_background_thread_is_not_used(monkeypatch):
    connection, connections, barrier = create_duckdb_table(), [], threading.Barrier(2)
    monkeypatch.setattr(library_values, "_read_duckdb_tables", connections.append)
    (thread := threading.Thread(target=lambda: (barrier.wait(), barrier.wait()))).start()
    try:
        barrier.wait()
        contents = library_values.find_content_reader(type(connection), __name__.__eq__)(connection)
    finally:
        barrier.wait()
        thread.join()
    assert contents is library_values.UNREADABLE and not connections


def test_proxy_of_a_manager_is_named_only_if_its_referent_changes():
    def train(worker, manager):
        counts, rows, best = manager.dict(), manager.list(), manager.Value("i", 0)
        constant, queue = manager.dict(scale=2), manager.Queue()
        for step in worker.steps({}):
            queue.put(step)
            counts[step] = best.value = queue.get() * constant["scale"]
            rows.append(step)

    with multiprocessing.get_context("spawn").Manager() as manager:
        assert list_lost_names(train, manager) == ["best", "counts", "rows"]


@pytest.mark.parametrize("base", [threading.Thread, logging.Handler, multiprocessing.Process])
def test_own_attribute_of_an_exempt_subclass_is_named(base):
    class History(base):
        def __init__(self):
            super().__init__()
            self.losses = []

    names = list_lost_names(train_with_value, History, lambda h, step: h.losses.append(step))
    assert names == ["value"]


def test_inherited_attributes_of_an_exempt_subclass_are_named():
    tqdm = pytest.importorskip("tqdm").tqdm

    class Bar(tqdm):
        pass

    class Task(threading.Thread):
        def run(self):
            pass

    class Logger(logging.Logger):
        pass

    def use_objects(objects, step):
        bar, task, logger = objects
        bar.update()
        bar.set_postfix(step=step)
        logger.debug("step %d", step)
        if task.ident is None:
            task.start()
            task.join()

    def create_objects(bar=tqdm, task=threading.Thread, logger=logging.Logger):
        return lambda: (bar(file=io.StringIO()), task(), logger(""))

    check_job(train_with_value, create_objects(), use_objects)
    for classes in ({"bar": Bar}, {"task": Task}, {"logger": Logger}):
        assert "value" in list_lost_names(train_with_value, create_objects(**classes), use_objects)


def test_names_with_two_leading_underscores_are_named():
    def train(worker):
        global __event_count

        class Meter:
            pass

        for step in worker.steps({}):
            __event_count += 1
            Meter.__total = step

    assert list_lost_names(train) == ["Meter.__total", "__event_count"]


@pytest.fixture
def library():
    exec(LIBRARY_SOURCE, vars(module := types.ModuleType("installed_trainer.loop")))
    return module


def test_variables_of_an_installed_loop_are_named(library):
    def train(worker, names):
        return library.Trainer().fit(worker, process_local=names)

    assert list_lost_names(train, []) == ["self.best", "total"]
    check_job(train, ["self.best", "total"])


def test_locals_of_an_installed_function_that_gets_the_batches_are_named(library):
    assert list_lost_names(lambda worker: library.consume_batches(worker.steps({}))) == ["total"]


def test_library_whose_iterator_drives_the_batches_is_not_checked(library):
    def train(worker):
        batches = library.Prefetcher(
            worker.steps(state := [], process_local=["Prefetcher", "batches"])
        )
        while (step := next(batches)) is not None:
            state.append(step)
        return state

    check_job(train)
    assert next(library.Prefetcher(find_calling_module() for _ in range(1))) == __name__


@pytest.mark.parametrize("create_losses", [lambda: [0], lambda: np.zeros(1)])
def test_change_before_an_earlier_restore_is_named_once_the_state_drops_it(create_losses):
    def train(worker, increment):
        first_epoch = create_losses()
        for step in worker.steps(state := {"losses": first_epoch}):
            if step == 3:
                state["losses"] = create_losses()
            state["losses"][0] += increment * (step == 0)
        return list(first_epoch)

    check_job(train, 0)
    with pytest.raises(LostVariablesError, match="first_epoch"):
        LocalWorker(6, [2, 5]).run_job(train, 1)


def test_change_of_a_library_setting_is_restored():
    def train(worker):  # Each process has a thread of its own, and so new settings.
        for step in worker.steps(state := []):
            if step == 1:
                decimal.getcontext().prec = 5
                np.seterr(divide="raise")
            state.append([decimal.Decimal(1) / 3, np.geterr()["divide"]])
            if step == 3:
                decimal.getcontext().prec = 28
        return state

    check_job(train)


def test_change_of_a_torch_setting_is_restored():
    torch = pytest.importorskip("torch")

    def train(worker):
        try:
            for step in worker.steps(state := []):
                if step == 1:
                    torch.set_default_dtype(torch.float64)
                    torch.set_grad_enabled(False)
                state.append([(torch.ones(1) / 3).item(), torch.is_grad_enabled()])
            return state
        finally:
            torch.set_default_dtype(torch.float32)

    check_job(train)


def map_unlinked_file(_path):
    with tempfile.TemporaryFile() as file:
        return np.memmap(file, np.int64, "w+", shape=(9,))


MAPPINGS = {
    "truncated": lambda path: np.memmap(path, np.int64, "w+", shape=(1 << 30,)),
    "header": lambda path: np.lib.format.open_memmap(path, "w+", np.int64, (9,)),
    "unlinked": map_unlinked_file,
}


@pytest.mark.parametrize("name", MAPPINGS)
def test_mapped_file_that_a_resume_creates_again_is_named_only_if_it_changes(name, tmp_path):
    def create_counts():
        counts = MAPPINGS[name](tmp_path / "counts")
        counts[-2:] = 7
        return counts

    check_job(train_with_value, create_counts, lambda counts, _: int(counts[-1]), step_count=2)
    names = list_lost_names(train_with_value, create_counts, lambda c, step: c[-1:].fill(step))
    assert names == ["value", "value<writes>"]


def test_mapped_output_is_named_only_once_its_file_is_gone(tmp_path):
    def train(worker, removing_generation):
        path = tmp_path / str(removing_generation)
        if worker.generation == removing_generation:
            path.unlink()
        frames = np.memmap(path, np.int64, "r+" if path.exists() else "w+", shape=(4,))
        for step in worker.steps({}, process_local=["frames<writes>"]):
            frames[step] = step < 2
        return frames.tolist()

    assert LocalWorker(4, [2, 3]).run_job(train, 0) == [1, 1, 0, 0]
    with pytest.raises(LostVariablesError, match="frames"):
        LocalWorker(4, [2, 3]).run_job(train, 3)


def test_mapped_scratch_file_resumes_once_declared(tmp_path):
    def train(worker, names):
        scratch = np.memmap(tmp_path / "scratch", np.int64, "w+", shape=(4,))
        for step in worker.steps(state := [], process_local=names):
            scratch[:] = step + 1
            state.append(int(scratch.sum()))
        return state

    check_job(train, ["scratch"])
    assert list_lost_names(train, []) == ["scratch", "scratch<writes>"]
    (worker := LocalWorker(3, [-1])).run_job(train, [])
    worker.step_count = 6
    assert worker.run_job(train, ["scratch"]) == [4, 8, 12, 16, 20, 24]
