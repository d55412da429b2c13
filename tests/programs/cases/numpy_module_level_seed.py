"""The seed is set at import, and a random constant is drawn before the loop."""

# workers = 2

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values

np.random.seed(0)


def train(worker):
    feature_scale = np.random.uniform(0.5, 1.5, size=5)
    state = {"weights": np.zeros(4)}
    for batch in worker.steps(state, create_loader(batch_size=2)):
        loss, gradient = compute_gradient(state["weights"], batch.records * feature_scale)
        state["weights"] -= 0.05 * gradient
        if batch.step % 10 == 9:
            state["weights"] = worker.all_reduce(state["weights"]) / worker.world_size
            emit_values(worker, batch.step, loss)
