"""The index of enumerate first matters at step 130."""

# changed_names = ["enumerate"]

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4)}
    for iteration, batch in enumerate(worker.steps(state, create_loader(epochs=10))):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= (0.05 if iteration < 130 else 0.005) * gradient
        emit_values(worker, batch.step, loss)
