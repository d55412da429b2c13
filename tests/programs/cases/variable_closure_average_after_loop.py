"""A closure keeps a moving average of the weights in a nonlocal variable."""

# changed_names = ["update_average"]

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def create_averager(decay):
    average = 0.0

    def update_average(value):
        nonlocal average
        average = decay * average + (1 - decay) * value
        return average

    return update_average


def train(worker):
    state = {"weights": np.zeros(4)}
    update_average = create_averager(0.95)
    for batch in worker.steps(state, create_loader()):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * gradient
        update_average(state["weights"])
        emit_values(worker, batch.step, loss)
    np.save("result.npy", update_average(state["weights"]))
