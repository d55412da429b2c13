"""A job whose state and output at every step are known in closed form.

Arguments: the step count, and the step from which each step waits for a moment.
"""

import time
from pathlib import Path

import numpy as np

import stepmark

FROZEN_ELEMENTS = 300_000
"""Most of a part never changes, so later checkpoints are deltas."""
LONG_OUTPUT_STEPS = 8
ERROR_TEXT = "an error text with a secret"


def create_output(rank, step):
    """The first steps fill whole output segments. Rank 1 emits nothing."""
    if rank == 1:
        return b""
    line = f"rank {rank} step {step}\n".encode()
    return line * 20_000 if step < LONG_OUTPUT_STEPS else line


def compute_output(rank, step_count):
    return b"".join(create_output(rank, step) for step in range(step_count))


def compute_state(rank, world_size, step_count):
    total = world_size * step_count * (step_count - 1) // 2
    return {
        "frozen": np.random.default_rng(rank).random(FROZEN_ELEMENTS),
        "model": {"weights": np.full((2, 3), total + rank, np.float64)},
        "step_count": step_count,
    }


def train(worker):
    step_count, first_slow_step = map(int, worker.args)
    run_steps(worker, step_count, lambda step: time.sleep(0.01 * (step >= first_slow_step)))


def train_with_control_files(worker):
    """The second argument is a directory, whose files alter the step that they name."""
    step_count, directory = worker.args

    def end_step(step):
        while Path(directory, f"pause-{step}").exists():
            time.sleep(0.02)
        if Path(directory, f"extra-output-{step}").exists():
            worker.emit(b"extra\n")
        if Path(directory, f"error-{step}").exists():
            raise stepmark.UsageError(ERROR_TEXT)

    run_steps(worker, int(step_count), end_step)


def run_steps(worker, step_count, end_step):
    state = compute_state(worker.rank, worker.world_size, 0)
    dataset = stepmark.GeneratedDataset(np.copy, record_count=step_count * worker.world_size)
    for batch in worker.steps(state, stepmark.Loader(dataset, batch_size=1, seed=1)):
        state["model"]["weights"] += worker.all_reduce(np.full((2, 3), float(batch.step)))
        state["step_count"] += 1
        worker.emit(create_output(worker.rank, batch.step))
        end_step(batch.step)
