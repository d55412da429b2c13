"""SGD with momentum and input noise on two ranks, with every value in state."""

# workers = 2

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {
        "weights": np.zeros(4),
        "velocity": np.zeros(4),
        "rng": np.random.default_rng(worker.rank),
    }
    for batch in worker.steps(state, create_loader(batch_size=2)):
        rows = batch.records + state["rng"].normal(scale=0.01, size=batch.records.shape)
        loss, gradient = compute_gradient(state["weights"], rows)
        state["velocity"] = 0.9 * state["velocity"] + worker.all_reduce(gradient)
        state["weights"] -= 0.01 * state["velocity"]
        emit_values(worker, batch.step, loss)
