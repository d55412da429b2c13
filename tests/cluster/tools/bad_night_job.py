"""Rank 1 reads one record that makes its term of the sum NaN, and with it the weights."""

import os
import signal
from pathlib import Path

import numpy as np

import stepmark

BAD_STEP = 23


def train(worker):
    dataset = stepmark.GeneratedDataset(np.copy, record_count=240, version="1")
    state = {"weights": np.zeros(2)}
    for batch in worker.steps(state, stepmark.Loader(dataset, batch_size=2)):
        gradient = 1 + 0 * state["weights"]
        if (batch.step, worker.rank) == (BAD_STEP, 1):
            print("bad records", *batch.ids)
            gradient[1] = np.nan
        state["weights"] += worker.all_reduce({"weights": gradient})["weights"]
        worker.log({"norm": state["weights"].sum()})


def count_steps_with_kills(worker):
    """Rank 1 dies once in each of the steps 4 and 5, which surround the checkpoint of step 5."""
    for step in worker.steps(state := {"total": 0}, range(10)):
        state["total"] += worker.all_reduce(step)
        marker = Path(worker.args[0], f"killed-{step}")
        if step in (4, 5) and worker.rank == 1 and not marker.exists():
            marker.touch()
            os.kill(os.getpid(), signal.SIGKILL)
