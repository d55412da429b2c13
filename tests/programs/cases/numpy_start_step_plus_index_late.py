"""The global step is the restored step plus the index in this process, and matters at step 130."""

# changed_names = ["enumerate", "start_step"]

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4), "completed_steps": 0}
    batches = worker.steps(state, create_loader(epochs=10))
    start_step = state["completed_steps"]
    for index, batch in enumerate(batches):
        learning_rate = 0.05 if start_step + index < 130 else 0.005
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= learning_rate * gradient
        state["completed_steps"] += 1
        emit_values(worker, batch.step, loss)
