"""A key starts as a view of a constant, and is then rebound."""

import numpy as np
from project.regression import create_loader, emit_values


def train(worker):
    initial = np.ones((2, 2))
    state = {"w": initial.ravel()}
    for batch in worker.steps(state, create_loader()):
        state["w"] = state["w"] + worker.all_reduce(initial.ravel())
        emit_values(worker, batch.step, batch.ids)
