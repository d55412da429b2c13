"""enumerate wraps tqdm, and its index selects the steps to report."""

# changed_names = ["enumerate"]

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values
from tqdm import tqdm


def train(worker):
    state = {"weights": np.zeros(4)}
    for iteration, batch in enumerate(tqdm(worker.steps(state, create_loader(epochs=7)))):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * gradient
        if (iteration + 1) % 50 == 0:
            emit_values(worker, iteration, loss)
