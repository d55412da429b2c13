"""The job finishes once the loss has not improved for 30 steps, and writes the best weights."""

import math

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4), "best_loss": math.inf, "best_weights": None, "stale_count": 0}
    for batch in worker.steps(state, create_loader(epochs=10)):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["stale_count"] += 1
        if loss < state["best_loss"] - 0.01:
            state.update(best_loss=loss, best_weights=state["weights"], stale_count=0)
        state["weights"] = state["weights"] - 0.05 * gradient
        emit_values(worker, batch.step, loss)
        if state["stale_count"] == 30:
            worker.finish()
    np.save("result.npy", state["best_weights"])
