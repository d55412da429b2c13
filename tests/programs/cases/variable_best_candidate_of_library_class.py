"""A random search keeps its best polynomial and score, and saves the polynomial after the loop."""

# changed_names = ["best_error", "best_polynomial"]

import numpy as np
from project.regression import emit_values


def train(worker):
    state = {"rng": np.random.default_rng(0)}
    inputs = np.linspace(-1, 1, 32)
    best_polynomial, best_error = None, None
    for step in worker.steps(state, range(32)):
        targets = np.sin(inputs) + state["rng"].normal(0, 0.01 * (1 + step), 32)
        polynomial = np.polynomial.Polynomial.fit(inputs, targets, 3)
        error = np.abs(polynomial(inputs) - np.sin(inputs)).max()
        if best_polynomial is None or error < best_error:
            best_polynomial, best_error = polynomial, error
        emit_values(worker, step, error)
    np.save("result.npy", best_polynomial.coef)
