"""An optional library is imported on first use, and a separate flag records the attempt."""

# changed_names = ["has_attempted_import", "special"]

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values

has_attempted_import = False
special = None


def compute_tanh(values):
    global has_attempted_import, special
    if not has_attempted_import:
        has_attempted_import = True
        try:
            from scipy import special
        except ImportError:
            special = None
    return np.tanh(values) if special is None else 2 * special.expit(2 * values) - 1


def train(worker):
    state = {"weights": np.zeros(4)}
    for batch in worker.steps(state, create_loader()):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * compute_tanh(gradient)
        emit_values(worker, batch.step, loss)
