"""A closure is rebuilt whenever the batch's epoch differs from a local variable."""

# changed_names = ["current_epoch", "schedule"]

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def create_schedule(epoch):
    return lambda step: 0.1 / (1 + epoch) * 0.99**step


def train(worker):
    state = {"weights": np.zeros(4)}
    current_epoch, schedule = 0, create_schedule(0)
    for batch in worker.steps(state, create_loader()):
        if batch.epoch != current_epoch:
            current_epoch, schedule = batch.epoch, create_schedule(batch.epoch)
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= schedule(batch.step) * gradient
        emit_values(worker, batch.step, loss)
