"""Checkpoints fall between updates, while a key that is usually absent holds the sum."""

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4)}
    for batch in worker.steps(state, create_loader()):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["pending"] = state.get("pending", 0) + gradient
        if batch.step % 4 == 3:
            state["weights"] -= 0.02 * state.pop("pending")
        emit_values(worker, batch.step, loss)
