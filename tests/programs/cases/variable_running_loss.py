"""A running loss in a local variable is reported every 10 steps."""

# changed_names = ["running_loss"]

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4)}
    running_loss = 0.0
    for batch in worker.steps(state, create_loader()):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * gradient
        running_loss += loss
        if batch.step % 10 == 9:
            emit_values(worker, batch.step, running_loss / 10)
            running_loss = 0.0
