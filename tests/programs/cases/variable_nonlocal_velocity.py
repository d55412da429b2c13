"""A nested step function rebinds a variable of the job's function."""

# changed_names = ["velocity"]

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4)}
    velocity = np.zeros(4)

    def apply_batch(batch):
        nonlocal velocity
        loss, gradient = compute_gradient(state["weights"], batch.records)
        velocity = 0.9 * velocity + gradient
        state["weights"] -= 0.01 * velocity
        return loss

    for batch in worker.steps(state, create_loader()):
        emit_values(worker, batch.step, apply_batch(batch))
