"""A helper keeps its window of losses in a default argument."""

# changed_names = ["smooth_loss"]

from collections import deque

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def smooth_loss(loss, window=deque(maxlen=200)):  # noqa: B006
    window.append(loss)
    return sum(window) / len(window)


def train(worker):
    state = {"weights": np.zeros(4)}
    for batch in worker.steps(state, create_loader(epochs=10)):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * gradient
        loss = smooth_loss(loss)
        if batch.step == 130:
            emit_values(worker, batch.step, loss)
