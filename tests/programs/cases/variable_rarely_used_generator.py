"""A generator outside the state is used at step 2, and next at step 132."""

# changed_names = ["rng"]

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4)}
    rng = np.random.default_rng(0)
    for batch in worker.steps(state, create_loader(epochs=10)):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * gradient
        if batch.step % 130 == 2:
            state["weights"] += rng.normal(size=4)
        emit_values(worker, batch.step, loss)
