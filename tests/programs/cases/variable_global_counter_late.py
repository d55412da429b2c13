"""A helper increments a global counter, which lowers the learning rate at 130."""

# changed_names = ["global_step"]

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values

global_step = 0


def advance_schedule():
    global global_step
    global_step += 1
    return 0.05 if global_step < 130 else 0.005


def train(worker):
    state = {"weights": np.zeros(4)}
    for batch in worker.steps(state, create_loader(epochs=10)):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= advance_schedule() * gradient
        emit_values(worker, batch.step, loss)
