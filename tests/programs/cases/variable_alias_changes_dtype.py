"""A variable and a key are rebound together, to an array of another dtype."""

# changed_names = ["weights"]

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    weights = np.zeros(4, np.float32)
    state = {"w": weights}
    for batch in worker.steps(state, create_loader()):
        loss, gradient = compute_gradient(weights, batch.records)
        state["w"] = weights = weights - 0.05 * gradient
        if batch.step % 10 == 9:
            emit_values(worker, batch.step, loss)
