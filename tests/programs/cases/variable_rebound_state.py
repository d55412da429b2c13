"""The variable `state` itself is rebound in each step."""

# refusal_names = ["variable state", "'state'", "rebound"]

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4)}
    for batch in worker.steps(state, create_loader()):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state = {"weights": state["weights"] - 0.05 * gradient}
        if batch.step % 10 == 9:
            emit_values(worker, batch.step, loss)
    np.save("result.npy", state["weights"])
