"""The learning rate is halved whenever the batch's epoch differs from a local variable."""

# changed_names = ["current_epoch"]

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4), "learning_rate": 0.2}
    current_epoch = -1
    for batch in worker.steps(state, create_loader()):
        if batch.epoch != current_epoch:
            current_epoch = batch.epoch
            state["learning_rate"] /= 2
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= state["learning_rate"] * gradient
        emit_values(worker, batch.step, loss)
