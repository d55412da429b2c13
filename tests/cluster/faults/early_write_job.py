"""Updates its state late in each step, except once: while a background copy is pending."""

import os
import signal
import threading
import time
from pathlib import Path

import numpy as np
import xxhash

import stepmark
from stepmark.parts.shared_buffer import prefault_in_background
from stepmark.worker import background_copy
from tests.cluster.permits import wait_for_permit

STEP_COUNT = 14
EARLY_WRITE_STEP = 6
CRASH_STEP = 5
may_read = threading.Event()
read_memory = background_copy.read_memory


def read_memory_when_allowed(copies):
    may_read.wait()
    return read_memory(copies)


def create_weights():
    return np.random.default_rng(0).integers(0, 2**62, 20_000_000 // 8)


def apply_step(weights, step):
    weights += step + 1
    return f"{step} {xxhash.xxh3_64_hexdigest(weights)}\n".encode()


def train(worker):
    """The crash, then a dry run, and then the early write, each follow a commit."""
    background_copy.read_memory = read_memory_when_allowed
    directory, state = Path(worker.args[0]), {"weights": create_weights()}
    dataset = stepmark.GeneratedDataset(lambda ids: ids, shard_sizes=[STEP_COUNT])
    batches = worker.steps(state, stepmark.Loader(dataset, 1, seed=0))
    copier = worker._loop._snapshots.copier
    # Only a copy into mapped pages is deferred, and the worker maps them in a background thread.
    # It maps its second buffer only in a step without an open checkpoint, and this job has none.
    buffers = worker._session.buffers
    prefault_in_background(buffers, state["weights"].nbytes + (1 << 20))
    while any(buffer.prefaulted_size <= state["weights"].nbytes for buffer in buffers):
        time.sleep(0.01)
    for batch in batches:
        is_early = batch.step >= EARLY_WRITE_STEP and copier._copy_task
        if is_early and not (directory / "written").exists():
            (directory / "written").touch()
            worker.emit(apply_step(state["weights"], batch.step))
            may_read.set()
            continue
        may_read.set()
        copier._executor.submit(int).result()
        may_read.clear()
        wait_for_permit(worker)
        if batch.step == CRASH_STEP and not (directory / "crashed").exists():
            (directory / "crashed").touch()
            os.kill(os.getpid(), signal.SIGKILL)
        worker.emit(apply_step(state["weights"], batch.step))


def run_until_buffers_are_mapped(worker):
    state, buffers = {"weights": create_weights()}, worker._session.buffers[:2]
    for _ in worker.steps(state, range(10**6)):
        if all(buffer.prefaulted_size > state["weights"].nbytes for buffer in buffers):
            worker.finish()
        time.sleep(0.01)
