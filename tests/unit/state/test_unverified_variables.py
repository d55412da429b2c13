"""What the check cannot read is named, and ordinary constants are not."""

import ctypes
import mmap
import multiprocessing
import operator
import os
import random
import re
import struct
import time
import zlib

import numpy as np
import pytest
from isal import isal_zlib

from stepmark.state.variables import mapped_files
from tests.unit.state.helpers import LocalWorker, check_job, list_lost_names

STREAM = zlib.compress(random.Random(0).randbytes(600))


def train_with_value(worker, create_value, use_value, names=(), **options):
    value = create_value()
    for step in worker.steps(state := [], process_local=names, **options):
        state.append(use_value(value, step))
    return state


def decompress_part(decompressor, step):
    return decompressor.decompress(STREAM[100 * step : 100 * step + 100])


def test_extension_object_that_exposes_no_data_is_named():
    assert list_lost_names(train_with_value, isal_zlib.decompressobj, decompress_part) == ["value"]
    check_job(train_with_value, isal_zlib.decompressobj, lambda *_: None, ["value"], step_count=2)


def test_job_of_an_earlier_release_needs_no_new_declaration():
    def train(worker):
        decompressors = zlib.decompressobj(), isal_zlib.decompressobj()
        for _ in worker.steps({}, rules_version=4):
            decompressors[0].decompress(b"" if decompressors[0].eof else STREAM)

    check_job(train, step_count=2)


def test_decompressor_is_named_only_if_it_changes():
    check_job(train_with_value, zlib.decompressobj, lambda *_: None, step_count=2)
    assert list_lost_names(train_with_value, zlib.decompressobj, decompress_part) == ["value"]


def create_constants():
    torch, sparse = pytest.importorskip("torch"), pytest.importorskip("scipy.sparse")
    factors = pytest.importorskip("scipy.sparse.linalg").splu(sparse.eye(2).tocsc())
    store = torch.distributed.HashStore()
    return factors, store, re.compile("a"), struct.Struct("i"), np.add, ctypes.CDLL(None), object()


def test_constants_of_common_libraries_are_not_named():
    check_job(train_with_value, create_constants, lambda *_: None, step_count=2)


def test_queue_of_a_manager_is_named_while_it_has_items():
    with multiprocessing.get_context("spawn").Manager() as manager:
        assert list_lost_names(train_with_value, manager.Queue, lambda q, s: q.put(s)) == ["value"]
        check_job(train_with_value, manager.Lock, lambda *_: None, step_count=2)


@pytest.mark.parametrize("small_file_bytes", [0, 1 << 20])
def test_older_mapped_file_is_named_only_if_a_step_writes_to_it(
    small_file_bytes, tmp_path, monkeypatch
):
    def map_file():
        os.utime(path, (0, 0))
        return np.memmap(path, np.int64)

    monkeypatch.setattr(mapped_files, "SMALL_FILE_BYTES", small_file_bytes)
    (path := tmp_path / "counts").write_bytes(bytes(8))
    check_job(train_with_value, map_file, lambda counts, _: int(counts[0]), step_count=2)

    def add_step(counts, step):
        counts += step
        os.utime(path)  # Not every file system records a write to a mapping.

    assert "value<writes>" in list_lost_names(train_with_value, map_file, add_step)


def test_mapping_that_a_step_seeks_and_reads_is_not_named(tmp_path):
    def map_file():
        with open(tmp_path / "lines", "rb") as file:
            return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)

    (tmp_path / "lines").write_text("a\n" * 9)
    check_job(train_with_value, map_file, lambda m, s: (m.seek(s), m.readline()), step_count=2)


def test_environment_variable_that_the_job_deletes_by_a_computed_name_is_named(monkeypatch):
    def train(worker):
        for _ in worker.steps({}):
            os.environ.pop("stepmark_test_flag".upper(), None)

    monkeypatch.setenv("stepmark_test_flag".upper(), "1")
    assert list_lost_names(train) == ["os.environ." + "stepmark_test_flag".upper()]


def test_nested_generator_is_named_only_once_it_has_drawn_outside_the_state():
    torch = pytest.importorskip("torch")

    class Noise(torch.utils.data.Dataset):
        def __init__(self, generator):
            self.transforms = [lambda: generator.random()]

        def __len__(self):
            return 2

        def __getitem__(self, index):
            return self.transforms[0]()

    def train(worker, kind):
        state = {"draws": [], "generator": random.Random(0)}
        generator = {"saved": state["generator"], "global": random}.get(kind) or random.Random(0)
        loader = torch.utils.data.DataLoader(torch.utils.data.ConcatDataset([Noise(generator)]), 2)
        for _ in worker.steps(state, process_local=["loader", "generator"]):
            state["draws"] += [] if kind == "unused" else next(iter(loader)).tolist()
        return state["draws"]

    for kind in ("saved", "global", "unused"):
        check_job(train, kind, step_count=2)
    assert list_lost_names(train, "unsaved") == ["loader<order>"]


@pytest.mark.parametrize("stalled_steps", [(1, 4), range(1, 6)])
def test_one_stall_does_not_advise_a_declaration(monkeypatch, capsys, stalled_steps):
    def train(worker):
        for step in worker.steps({}):
            readings = iter(range(1 << 30))
            clock = readings.__next__ if step in stalled_steps else float
            monkeypatch.setattr(time, "thread_time", clock)

    LocalWorker(6, [9]).run_job(train)
    assert "each snapshot takes" not in capsys.readouterr().err


@pytest.mark.parametrize("is_saved", [True, False])
def test_compiled_wrapper_outside_the_state_is_named_only_if_its_module_changes(is_saved):
    torch = pytest.importorskip("torch")

    def train(worker, increment):
        torch.compiler.reset()
        model = torch.nn.Linear(2, 2)
        compiled = torch.compile(model, backend="aot_eager")
        state = {"sums": [], "model": model if is_saved else None}
        for _ in worker.steps(state, process_local=["model"]):
            state["sums"].append(compiled(torch.ones(2)).sum().item())
            model.bias.data += increment
        return state["sums"]

    check_job(train, int(is_saved), step_count=2)
    if not is_saved:
        assert list_lost_names(train, 1, kill_step=1) == ["compiled"]


def test_snapshot_reads_only_a_few_of_many_older_mapped_shards(tmp_path, monkeypatch):
    def map_shards():
        return [np.memmap(path, np.uint8) for path in sorted(tmp_path.iterdir())]

    for index in range(8):
        (path := tmp_path / str(index)).write_bytes(b"a" * 100)
        os.utime(path, (0, 0))
    descriptors = []
    monkeypatch.setattr(mapped_files, "SMALL_FILE_BYTES", 200)
    monkeypatch.setattr(mapped_files, "_hash_blocks", lambda d: descriptors.append(d) or {})
    LocalWorker(1, [9]).run_job(train_with_value, map_shards, lambda *_: None)
    assert len(descriptors) == 2 * 2  # At the start and at the snapshot.


@pytest.mark.parametrize(
    ("module_name", "path"), [("torch", "ops.aten.add.Tensor"), ("duckdb", "connect")]
)
def test_function_of_an_extension_is_not_named(module_name, path):
    def train(worker, function):
        for _ in worker.steps({}):
            pass

    check_job(train, operator.attrgetter(path)(pytest.importorskip(module_name)), step_count=2)
