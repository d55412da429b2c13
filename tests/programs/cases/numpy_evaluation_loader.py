"""A second Loader is iterated for evaluation, before the loop and inside it."""

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def evaluate_weights(weights, loader):
    return np.mean([compute_gradient(weights, batch.records)[0] for batch in loader])


def train(worker):
    state = {"weights": np.zeros(4)}
    validation_loader = create_loader(epochs=1, shuffle=False)
    initial_loss = evaluate_weights(state["weights"], validation_loader)
    for batch in worker.steps(state, create_loader()):
        state["weights"] -= 0.05 * compute_gradient(state["weights"], batch.records)[1]
        if batch.step % 4 == 3:
            loss = evaluate_weights(state["weights"], validation_loader)
            emit_values(worker, batch.step, loss / initial_loss)
