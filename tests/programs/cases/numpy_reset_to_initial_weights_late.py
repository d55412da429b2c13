"""At step 130, the weights are reset to the array with which the key started."""

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    initial_weights = np.full(4, 0.25)
    state = {"weights": initial_weights}
    for batch in worker.steps(state, create_loader(epochs=10)):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] = state["weights"] - 0.05 * gradient
        if batch.step == 130:
            state["weights"] = initial_weights * (np.abs(state["weights"]) > 0.7)
        emit_values(worker, batch.step, loss)
