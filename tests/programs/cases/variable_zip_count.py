"""zip numbers the batches with itertools.count."""

# changed_names = ["zip"]

import itertools

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4), "average": np.zeros(4)}
    for iteration, batch in zip(itertools.count(1), worker.steps(state, create_loader())):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * gradient
        state["average"] += (state["weights"] - state["average"]) / iteration
        emit_values(worker, batch.step, loss)
