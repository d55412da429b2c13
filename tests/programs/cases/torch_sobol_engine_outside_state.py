"""A SobolEngine outside the state is used at step 2, and next at step 132."""

# changed_names = ["engine"]

import numpy as np
import torch
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    engine = torch.quasirandom.SobolEngine(1, scramble=True, seed=0)
    state = {"weights": np.zeros(4), "learning_rate": 0.05}
    for batch in worker.steps(state, create_loader(epochs=10)):
        if batch.step % 130 == 2:
            state["learning_rate"] = 0.1 * engine.draw().item()
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= state["learning_rate"] * gradient
        emit_values(worker, batch.step, loss)
