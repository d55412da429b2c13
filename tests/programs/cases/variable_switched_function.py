"""A local variable is rebound to another function at step 8."""

# changed_names = ["transform_gradient"]

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4)}
    transform_gradient = np.sign
    for batch in worker.steps(state, create_loader()):
        if batch.step == 8:
            transform_gradient = np.tanh
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * transform_gradient(gradient)
        emit_values(worker, batch.step, loss)
