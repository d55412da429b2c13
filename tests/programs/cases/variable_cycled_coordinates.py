"""Coordinate descent takes its coordinate from itertools.cycle."""

# changed_names = ["coordinates"]

import itertools

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4)}
    coordinates = itertools.cycle(range(4))
    for batch in worker.steps(state, create_loader()):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        index = next(coordinates)
        state["weights"][index] -= 0.2 * gradient[index]
        emit_values(worker, batch.step, loss)
