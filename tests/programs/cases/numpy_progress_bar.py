"""tqdm wraps the batches."""

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values
from tqdm import tqdm


def train(worker):
    state = {"weights": np.zeros(4)}
    progress = tqdm(worker.steps(state, create_loader()), total=32, mininterval=0)
    for batch in progress:
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * gradient
        progress.set_postfix(loss=loss)
        emit_values(worker, batch.step, loss)
