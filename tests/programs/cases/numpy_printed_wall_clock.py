"""Timers in local variables are only printed."""

# changed_names = ["durations"]

import time

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4)}
    start_time = previous_time = time.time()
    durations = []
    for batch in worker.steps(state, create_loader()):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * gradient
        durations.append(time.time() - previous_time)
        previous_time = time.time()
        print(f"step {batch.step}: {np.mean(durations):.6f} s per step")
        emit_values(worker, batch.step, loss)
    print(f"finished in {time.time() - start_time:.3f} s")
