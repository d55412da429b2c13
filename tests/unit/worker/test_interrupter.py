"""Each test sends the interrupt at one exact point. This module is the job's only module."""

import asyncio
import collections
import contextlib
import copy
import signal
import sys
import threading
import typing

import fsspec.asyn
import numpy as np
import pytest

from stepmark import Rollback
from stepmark.worker import interrupt_points, module_state
from stepmark.worker.interrupt_points import InterruptPoints
from stepmark.worker.interrupter import INTERRUPT_SIGNAL, Interrupter
from stepmark.worker.user_code import is_job_module

CACHE = {"table": np.zeros(4), "rows": [[0]], "scale": 1.5}
LOCK = threading.Lock()
COUNTS = collections.Counter()


class Registry:
    entries: typing.ClassVar = collections.deque()


def send_interrupt():
    signal.raise_signal(INTERRUPT_SIGNAL)


class LibraryCallback:
    """copy.copy(LibraryCallback()) sends the interrupt while a library frame is on the stack."""

    def __copy__(self):
        send_interrupt()


@pytest.fixture
def run_fenced(monkeypatch):
    """Return a function that calls a step in an ended generation, and tells if it was unwound."""
    monkeypatch.setattr(interrupt_points, "is_job_module", lambda _, name: name == __name__)
    previous_handler, previous_tracer = signal.getsignal(INTERRUPT_SIGNAL), sys.gettrace()
    interrupter = Interrupter()

    def run(step, state=None):
        points = InterruptPoints("job.py:train")
        points.state = state
        points.record_boundary()
        sys.settrace(None)
        interrupter.arm(lambda: True, points)
        interrupter.in_user_code = True
        try:
            step()
        except Rollback:
            return True
        finally:
            interrupter.disarm()
            assert sys.gettrace() is None
            sys.settrace(previous_tracer)
        return False

    yield run
    signal.signal(INTERRUPT_SIGNAL, previous_handler)


def test_job_code_that_reads_module_level_objects_is_interrupted(run_fenced):
    def step():
        scaled = CACHE["table"] * CACHE["scale"]
        scaled += 1
        send_interrupt()

    assert run_fenced(step)


def test_fsspec_is_not_interrupted_between_creating_and_starting_its_loop(run_fenced, monkeypatch):
    start_thread = threading.Thread.start

    def interrupt_and_start(thread):
        send_interrupt()
        start_thread(thread)

    monkeypatch.setattr(fsspec.asyn, "loop", [None])
    monkeypatch.setattr(fsspec.asyn, "iothread", [None])
    monkeypatch.setattr(threading.Thread, "start", interrupt_and_start)
    assert not run_fenced(fsspec.asyn.get_loop)
    loop = fsspec.asyn.get_loop()
    assert fsspec.asyn.sync(loop, asyncio.sleep, 0, "done", timeout=30) == "done"
    loop.call_soon_threadsafe(loop.stop)
    fsspec.asyn.iothread[0].join()
    loop.close()


def test_loop_of_library_calls_is_interrupted_between_two_iterations(run_fenced):
    events, lock = [], threading.Lock()

    def run_for_loop():
        with lock:
            for _ in range(3):
                copy.copy(LibraryCallback())
                events.append("iteration")

    def run_while_loop():
        with lock:
            while len(events) < 3:
                try:
                    copy.copy(LibraryCallback())
                except TypeError:
                    break
                events.append("iteration")

    for step in (run_for_loop, run_while_loop):
        events.clear()
        assert run_fenced(step)
        assert events == ["iteration"]
        assert not lock.locked()


def test_context_manager_methods_are_not_interrupted(run_fenced):
    class Guard:
        def __enter__(self):
            send_interrupt()

        def __exit__(self, *_):
            send_interrupt()

    @contextlib.contextmanager
    def guard():
        send_interrupt()
        yield
        send_interrupt()

    def step():
        with Guard(), guard():
            pass

    assert not run_fenced(step)


def increment_element():
    CACHE["table"][2] += 1


def rebind_scalar():
    CACHE["scale"] += 1


@pytest.mark.parametrize(
    "change",
    [
        increment_element,
        rebind_scalar,
        lambda: CACHE["rows"][0].append(1),
        lambda: COUNTS.update("a"),
        lambda: Registry.entries.append(None),
        lambda: LOCK.acquire(),
    ],
)
def test_update_of_a_module_level_object_is_not_interrupted(run_fenced, change):
    def step():
        change()
        send_interrupt()

    assert not run_fenced(step)
    if LOCK.locked():
        LOCK.release()
    assert run_fenced(send_interrupt)


def test_update_of_a_module_level_object_in_state_is_interrupted(run_fenced):
    def step():
        increment_element()
        send_interrupt()

    assert run_fenced(step, state={"model": [CACHE["table"]]})


@pytest.mark.parametrize("limit", ["MAX_REFERENCE_COUNT", "MAX_BUFFER_BYTES"])
def test_modules_that_are_too_large_to_digest_are_not_interrupted(run_fenced, monkeypatch, limit):
    monkeypatch.setattr(module_state, limit, 8)
    assert not run_fenced(send_interrupt)


def test_forward_pass_is_interrupted_unless_a_module_level_tensor_changed(run_fenced, monkeypatch):
    torch = pytest.importorskip("torch")
    monkeypatch.setitem(CACHE, "tensors", [torch.zeros(2), torch.nn.UninitializedParameter()])

    class Layer(torch.nn.Module):
        def forward(self, increment):
            if increment:
                CACHE["tensors"][0].add_(increment)
            send_interrupt()

    forward = torch.no_grad()(torch.nn.Sequential(Layer()).__call__)
    assert run_fenced(lambda: forward(0))
    assert torch.is_grad_enabled()
    assert not run_fenced(lambda: forward(1))


def test_job_modules_are_the_uninstalled_ones_and_the_package_of_the_target():
    assert is_job_module("job.py:train", __name__)
    assert is_job_module("fsspec.core:train", "fsspec.asyn")
    assert is_job_module("stepmark.bench.job:train", "stepmark.bench.workload")
    for library in ("fsspec.asyn", "threading", "os", "sys", "stepmark.worker.interrupter"):
        assert not is_job_module("job.py:train", library)
        assert not is_job_module("stepmark.bench.job:train", library)
