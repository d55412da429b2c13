"""A while loop calls next, and keeps the previous gradient in a local variable."""

# changed_names = ["previous_gradient"]

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4)}
    batches = worker.steps(state, create_loader())
    previous_gradient = np.zeros(4)
    while (batch := next(batches, None)) is not None:
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * (2 * gradient - previous_gradient)
        previous_gradient = gradient
        emit_values(worker, batch.step, loss)
