"""A Python generator yields learning rates, and lowers them after 130 steps."""

# changed_names = ["learning_rates"]

import itertools

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def generate_rates():
    yield from itertools.repeat(0.05, 130)
    yield from itertools.repeat(0.005)


def train(worker):
    state = {"weights": np.zeros(4)}
    learning_rates = generate_rates()
    for batch in worker.steps(state, create_loader(epochs=10)):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= next(learning_rates) * gradient
        emit_values(worker, batch.step, loss)
