"""The initial array is a helper's parameter and also an attribute of the configuration."""

from types import SimpleNamespace

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def fit_weights(worker, config, initial):
    state = {"weights": initial}
    for batch in worker.steps(state, create_loader()):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        proximal_term = 0.1 * (state["weights"] - config.initial)
        state["weights"] = state["weights"] - 0.05 * (gradient + proximal_term)
        emit_values(worker, batch.step, loss)


def train(worker):
    config = SimpleNamespace(initial=np.full(4, 0.5))
    fit_weights(worker, config, config.initial)
