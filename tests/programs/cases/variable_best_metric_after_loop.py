"""The best loss and weights are local variables that are used only after the loop."""

# changed_names = ["best_loss", "best_weights"]

import math

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.array([1.0, -2.0, 0.5, 1.5])}
    best_loss, best_weights = math.inf, None
    for batch in worker.steps(state, create_loader()):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        if loss < best_loss:
            best_loss, best_weights = loss, state["weights"].copy()
        state["weights"] -= 0.3 * batch.step * gradient  # A learning rate range test.
        emit_values(worker, batch.step, loss)
    np.save("result.npy", best_weights)
