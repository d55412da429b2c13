"""Snapshot helpers shared by the state tests."""

import os
import random
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from stepmark.state.loop_state import LoopState
from stepmark.state.variables.declarations import Declarations
from tests.unit.state.step_function_job import run_step_function


def track_state(state, program=""):
    """Return the LoopState of a job with save_variables=False, which ignores the test's frames."""
    declarations = Declarations(covers_all=True)
    return LoopState(state, program, is_job_module, declarations)


def capture_state(state, cursor=None):
    """Capture `state` after a step that has changed nothing."""
    loop_state = track_state(state)
    list(loop_state.wrap_batches(iter([0])))
    return loop_state.capture_snapshot(cursor)


def restore_state(state, buffer, thread_count):
    return track_state(state).restore_snapshot(buffer, thread_count)


def take_snapshot(state, cursor=None, *, fill=0xAA, thread_count=1):
    capture = capture_state(state, cursor)
    buffer = memoryview(bytearray([fill]) * capture.size_bytes)
    capture.write_into(buffer, thread_count)
    return buffer


def create_loop_state(
    state, program="", process_local=(), save_variables=True, exempt=(), **options
):
    declarations = Declarations(process_local, covers_all=not save_variables)
    return LoopState(state, program, is_job_module, declarations, lambda: exempt, **options)


def is_job_module(name):
    """The job's code is the running test's file, with the `_job.py` files that it may use.

    Which other jobs are imported depends on the collected tests, and each snapshot would read them.
    """
    if not name.startswith("tests."):
        return False
    test_file = os.environ["PYTEST_CURRENT_TEST"].partition(".py")[0]
    if name.startswith("tests.fixtures.") and name.endswith("_job"):
        return not test_file.startswith(("tests/unit/", "tests/cluster/"))
    return name.endswith((test_file.rpartition("/")[2], run_step_function.__module__))


def write_snapshot(loop_state, cursor=None):
    capture = loop_state.capture_snapshot(cursor)
    buffer = memoryview(bytearray(b"\xaa") * capture.size_bytes)
    capture.write_into(buffer, 1)
    return buffer


def restore_copy(state, target=None):
    """Restore a snapshot of `state` into `target`, then overwrite the snapshot."""
    target = type(state)() if target is None else target
    buffer = write_snapshot(LoopState(state, "", lambda _: False))
    LoopState(target, "", lambda _: False).restore_snapshot(buffer, 1)
    buffer[:] = b"\xff" * len(buffer)
    return target


class ProcessKilledError(Exception):
    pass


class LostVariablesError(Exception):
    """A refused resume. The arguments are the names."""


class LocalWorker:
    """Drives LoopState as Worker.steps does. Each call of a job stands for a new process."""

    def __init__(self, step_count, kill_steps=(), program="", accepted_changes=()):
        self.accepted_changes = accepted_changes
        self.step_count, self.kill_steps, self.program = step_count, kill_steps, program
        self.generation, self.snapshot, self.loop_state = 0, None, None
        self.results = {}

    def steps(self, state, **options):
        self.loop_state = create_loop_state(
            state, self.program, exempt=[self], accepted_changes=self.accepted_changes, **options
        )
        start_step = 0
        if self.snapshot is None:
            self.loop_state.capture_snapshot(None)
        else:
            buffer = bytearray(self.snapshot)
            start_step = self.loop_state.restore_snapshot(memoryview(buffer), 1)
            buffer[:] = b"\xff" * len(buffer)
        return self.loop_state.wrap_batches(self._iterate_steps(start_step))

    def run_job(self, job, *arguments):
        while True:
            self.generation += 1
            seed_global_generators()
            try:
                with ThreadPoolExecutor(1) as executor:  # Hides the frames of the test.
                    return executor.submit(job, self, *arguments).result()
            except ProcessKilledError:
                continue

    def _iterate_steps(self, step):
        if self.loop_state.lost_names:
            raise LostVariablesError(*self.loop_state.lost_names)
        while step < self.step_count:
            yield step
            step += 1
            if self.kill_steps:
                self.snapshot = write_snapshot(self.loop_state, step)
            if step in self.kill_steps:
                raise ProcessKilledError


def seed_global_generators():
    random.seed(0)
    np.random.seed(0)
    if torch := sys.modules.get("torch"):
        torch.manual_seed(0)


def check_job(job, *arguments, step_count=6):
    """Check that one resume at any step, and a resume after every step, change no result."""
    expected = LocalWorker(step_count).run_job(job, *arguments)
    steps = range(1, step_count + 1)
    for kill_steps in (*([step] for step in steps), steps):
        assert LocalWorker(step_count, kill_steps).run_job(job, *arguments) == expected, kill_steps


def list_lost_names(job, *arguments, kill_step=5, step_count=6):
    """Return the names with which a resume is refused."""
    with pytest.raises(LostVariablesError) as refusal:
        LocalWorker(step_count, [kill_step]).run_job(job, *arguments)
    return list(refusal.value.args)


def check_resume(create_job, *, snapshot_step=3, step_count=6, process_local=()):
    """Check that a job continues like an uninterrupted one, through two resumes in a row.

    `create_job` returns the state and a function that runs one step and returns a comparable value.
    """
    uninterrupted = LocalWorker(step_count)
    uninterrupted.run_job(run_step_function, create_job, process_local)
    worker = LocalWorker(step_count, [snapshot_step, snapshot_step + 1])
    if snapshot_step == 0:
        seed_global_generators()
        worker.snapshot = write_snapshot(create_loop_state(create_job()[0]), 0)
    worker.run_job(run_step_function, create_job, process_local)
    assert worker.results == uninterrupted.results
