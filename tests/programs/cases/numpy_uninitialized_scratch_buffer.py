"""A scratch array from np.empty is overwritten in each step."""

# changed_names = ["step_seconds", "update"]

import time

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4)}
    update = np.empty(4)
    step_seconds = np.empty(32)
    for batch in worker.steps(state, create_loader()):
        start_time = time.perf_counter()
        loss, gradient = compute_gradient(state["weights"], batch.records)
        np.multiply(gradient, 0.05, out=update)
        state["weights"] -= update
        step_seconds[batch.step] = time.perf_counter() - start_time
        emit_values(worker, batch.step, loss)
    print("last step:", step_seconds[-1])
