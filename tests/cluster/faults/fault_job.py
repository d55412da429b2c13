"""A job whose output is a digest of its whole state after each step, with injectable delays."""

import json
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import xxhash

import stepmark
from stepmark.worker.machine import WorkerPhase
from stepmark.worker.worker import get_session

PAGE_WORDS = 512


@dataclass(frozen=True)
class JobSettings:
    control_directory: str
    step_count: int = 1_000_000
    step_seconds: float = 0.02
    state_bytes: int = 1 << 20
    frozen_bytes: int = 0
    """State that never changes, in addition to state_bytes."""
    output_bytes: int = 0
    """Random bytes that each step emits in addition to its digest."""
    max_uncommitted_steps: int | None = None
    """With so many, a step waits for a permit. It bounds the output segments on a slow host."""
    slow_ranks: tuple[int, ...] = ()
    slow_steps: tuple[int, ...] = ()
    slow_seconds: float = 0.0


def create_values(settings, rank):
    return np.random.default_rng(rank).integers(0, 2**63, settings.state_bytes // 8, np.uint64)


def apply_step(settings, values, total, step):
    """Change every page of values, and return the step's output."""
    values[step % PAGE_WORDS :: PAGE_WORDS] += total
    digest = xxhash.xxh3_64_intdigest(values)
    return b"%d %x\n" % (step, digest) + np.random.default_rng(digest).bytes(settings.output_bytes)


def compute_expected_outputs(settings, world_size, step_count):
    """Return each rank's output without using Stepmark."""
    states = [create_values(settings, rank) for rank in range(world_size)]
    outputs = [bytearray() for _ in states]
    for step in range(step_count):
        total = np.sum([values[:1] for values in states], axis=0)
        for values, output in zip(states, outputs, strict=True):
            output += apply_step(settings, values, total, step)
    return outputs


def hang_if_requested(settings, rank):
    request = Path(settings.control_directory) / f"hang-{rank}"
    with suppress(FileNotFoundError):
        time.sleep(float(request.rename(request.with_suffix(".fired")).read_text()))


def limit_uncommitted_steps(worker, step_count):
    session = get_session(worker)
    machine = session.machine
    is_ahead = machine.step - (machine.committed_step or 0) >= step_count
    if is_ahead and machine.phase in (WorkerPhase.READY, WorkerPhase.COMMITTING):
        session.wait_until(machine.has_unused_permit)


def train(worker):
    settings = JobSettings(**json.loads(worker.args[0]))
    state = {"values": create_values(settings, worker.rank)}
    state["frozen"] = np.arange(settings.frozen_bytes // 8)
    dataset = stepmark.GeneratedDataset(
        lambda ids: ids, record_count=settings.step_count * worker.world_size
    )
    for batch in worker.steps(state, stepmark.Loader(dataset, batch_size=1, seed=1, prefetch=8)):
        is_slow = worker.rank in settings.slow_ranks and batch.step in settings.slow_steps
        time.sleep(settings.slow_seconds if is_slow else settings.step_seconds)
        hang_if_requested(settings, worker.rank)
        if settings.max_uncommitted_steps:
            limit_uncommitted_steps(worker, settings.max_uncommitted_steps)
        total = worker.all_reduce(state["values"][:1].copy())
        worker.emit(apply_step(settings, state["values"], total, batch.step))
