"""A bounded deque of row views is sampled with a generator of the state."""

import random
from collections import deque

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    buffer, rng = deque(maxlen=20), random.Random(3)
    state = {"weights": np.zeros(4), "buffer": buffer, "rng": rng}
    for batch in worker.steps(state, create_loader()):
        buffer.extend(batch.records)
        loss, gradient = compute_gradient(state["weights"], np.stack(rng.sample(buffer, 4)))
        state["weights"] -= 0.05 * gradient
        emit_values(worker, batch.step, loss)
