"""zip pairs the batches with learning rates that are constant for 130 steps."""

# changed_names = ["zip"]

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4)}
    learning_rates = [0.05] * 130 + [0.005] * 30
    batches = worker.steps(state, create_loader(epochs=10))
    for batch, learning_rate in zip(batches, learning_rates, strict=False):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= learning_rate * gradient
        emit_values(worker, batch.step, loss)
