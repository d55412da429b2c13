"""A variable and a key are rebound together, to a longer array."""

# changed_names = ["targets"]

import numpy as np
from project.regression import create_loader, emit_values


def train(worker):
    targets = np.zeros(0)
    state = {"history": targets}
    for batch in worker.steps(state, create_loader()):
        state["history"] = targets = np.concatenate([targets, batch.records[:, 4]])
        emit_values(worker, batch.step, targets[-4:])
