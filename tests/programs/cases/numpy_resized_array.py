"""An array of the state grows in place."""

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4), "losses": np.zeros(1)}
    for batch in worker.steps(state, create_loader()):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * gradient
        state["losses"].resize(batch.step + 1, refcheck=False)
        state["losses"][-1] = loss
        emit_values(worker, batch.step, state["losses"].mean())
