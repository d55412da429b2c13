"""Snapshot helpers shared by the state tests."""

import random
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from stepmark.state import capture_state
from stepmark.state.loop_state import LoopState
from tests.unit.state.step_function_job import run_step_function


def take_snapshot(state, cursor=None, origins=None, *, fill=0xAA, thread_count=1):
    capture = capture_state(state, cursor, origins)
    buffer = memoryview(bytearray([fill]) * capture.size_bytes)
    capture.write_into(buffer, thread_count)
    return buffer


def create_loop_state(state, program="", **options):
    return LoopState(
        state, program, lambda name: name.startswith("tests.") and name != __name__, **options
    )


def write_snapshot(loop_state, cursor=None):
    capture = loop_state.capture(cursor)
    buffer = memoryview(bytearray(b"\xaa") * capture.size_bytes)
    capture.write_into(buffer, 1)
    return buffer


def restore_copy(state, target=None):
    """Restore a snapshot of `state` into `target`, then overwrite the snapshot."""
    target = type(state)() if target is None else target
    buffer = write_snapshot(LoopState(state, "", lambda _: False))
    LoopState(target, "", lambda _: False).restore(buffer, 1)
    buffer[:] = b"\xff" * len(buffer)
    return target


class ProcessKilledError(Exception):
    pass


class LocalWorker:
    """Drives LoopState as Worker.steps does. Each call of a job stands for a new process."""

    def __init__(self, step_count, kill_steps=(), program=""):
        self.step_count, self.kill_steps, self.program = step_count, kill_steps, program
        self.generation, self.snapshot, self.loop_state = 0, None, None

    def steps(self, state, **options):
        self.loop_state, start_step = create_loop_state(state, self.program, **options), 0
        if self.snapshot is None:
            self.loop_state.capture(None)
        else:
            buffer = bytearray(self.snapshot)
            start_step = self.loop_state.restore(memoryview(buffer), 1)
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

    def fetch_batch(self):
        """Marks this object as an input source, whose fields are not variables of the job."""

    def _iterate_steps(self, step):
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


def check_resume(create_job, *, snapshot_step=3, step_count=6):
    """Check that a job continues like an uninterrupted one, through two resumes in a row.

    `create_job` returns the state and a function that runs one step and returns a comparable value.
    """
    expected, actual = {}, {}
    LocalWorker(step_count).run_job(run_step_function, create_job, create_recorder(expected))
    worker = LocalWorker(step_count, [snapshot_step, snapshot_step + 1])
    if snapshot_step == 0:
        seed_global_generators()
        worker.snapshot = write_snapshot(create_loop_state(create_job()[0]), 0)
    worker.run_job(run_step_function, create_job, create_recorder(actual))
    assert actual == expected


def create_recorder(results):
    """The function is not the job's code, so `results` is not among the job's variables."""
    return lambda step, value: results.update({step: value})
