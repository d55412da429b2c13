"""A diffusion step writes into a second buffer, and the two keys are then swapped."""

import numpy as np
from project.regression import create_loader, emit_values


def train(worker):
    state = {"current": np.zeros(5), "next": np.zeros(5)}
    for batch in worker.steps(state, create_loader()):
        current = state["current"]
        state["next"][:] = (np.roll(current, 1) + np.roll(current, -1)) / 2 + batch.records[0]
        state["current"], state["next"] = state["next"], current
        emit_values(worker, batch.step, state["current"])
