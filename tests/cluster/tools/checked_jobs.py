"""Jobs for `stepmark check`. The arguments are the step count and a defect."""

import os

import numpy as np

import stepmark

process_step_count = 0


def train(worker):
    global process_step_count
    step_count, defect = int(worker.args[0]), worker.args[1]
    state = {"model": {"weights": np.zeros(4), "bias": 0.0}, "rng": np.random.default_rng(1)}
    dataset = stepmark.GeneratedDataset(np.copy, record_count=step_count * worker.world_size)
    loader = stepmark.Loader(dataset, batch_size=1, seed=1)
    for local_step_count, batch in enumerate(worker.steps(state, loader)):
        process_step_count += 1
        state["model"]["weights"] += worker.all_reduce(state["rng"].random(4) * batch.records[0])
        if defect == "global" and worker.rank == 1:
            state["model"]["bias"] += process_step_count
        if defect == "random" and batch.step == 5:
            state["model"]["bias"] = os.urandom(16)
        if defect == "exception" and batch.step == 2:
            raise ValueError("a defect in the job")
        worker.emit(f"count {local_step_count if defect == 'output' else batch.step}\n".encode())
