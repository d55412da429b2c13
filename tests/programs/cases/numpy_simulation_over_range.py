"""A random walk has no dataset, and iterates over a range."""

import numpy as np
from project.regression import emit_values


def train(worker):
    state = {"positions": np.zeros(3), "rng": np.random.default_rng(0)}
    for step in worker.steps(state, range(32)):
        state["positions"] += state["rng"].normal(size=3)
        emit_values(worker, step, state["positions"])
