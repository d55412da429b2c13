"""Jobs for `stepmark check`. The arguments are the step count and a defect."""

import logging
import os

import numpy as np

import stepmark


def train(worker):
    step_count, defect = int(worker.args[0]), worker.args[1]
    state = {"model": {"weights": np.zeros(4), "bias": 0.0}, "rng": np.random.default_rng(1)}
    dataset = stepmark.GeneratedDataset(np.copy, record_count=step_count * worker.world_size)
    loader = stepmark.Loader(dataset, batch_size=1, seed=1)
    for batch in worker.steps(state, loader):
        logger = logging.getLogger("unsaved")  # It is neither saved nor checked.
        process_step_count = logger.count = getattr(logger, "count", 0) + 1
        state["model"]["weights"] += worker.all_reduce(state["rng"].random(4) * batch.records[0])
        if defect == "global" and worker.rank == 1:
            state["model"]["bias"] += process_step_count
        if defect == "random" and batch.step == 5:
            state["model"]["bias"] = os.urandom(16)
        if defect == "exception" and batch.step == 2:
            raise ValueError("a defect in the job")
        if defect == "rare output":
            worker.emit(b"first step of a process\n" * (process_step_count == 1))
            continue
        worker.emit(
            f"count {process_step_count - 1 if defect == 'output' else batch.step}\n".encode()
        )
