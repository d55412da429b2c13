"""A Loader's transform draws its noise from the global generator."""

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def add_noise(row, rng):
    return row + np.random.normal(scale=0.1, size=5) * rng.random()


def train(worker):
    np.random.seed(0)
    state = {"weights": np.zeros(4)}
    for batch in worker.steps(state, create_loader(transform=add_noise)):
        loss, gradient = compute_gradient(state["weights"], np.array(batch.records))
        state["weights"] -= 0.05 * gradient * (np.random.random(4) > 0.2)
        emit_values(worker, batch.step, loss)
