"""The learning rate depends on the index of enumerate."""

# changed_names = ["enumerate"]

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4)}
    for iteration, batch in enumerate(worker.steps(state, create_loader()), start=1):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.2 / iteration * gradient
        emit_values(worker, batch.step, loss)
