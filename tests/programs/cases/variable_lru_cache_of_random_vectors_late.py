"""functools.cache keeps a random vector for each token, and tokens repeat from step 130."""

# changed_names = ["get_vector"]

import functools

import numpy as np
from project.regression import emit_values


def train(worker):
    state = {"total": np.zeros(4), "rng": np.random.default_rng(0)}

    @functools.cache
    def get_vector(token):
        return state["rng"].normal(size=4)

    for step in worker.steps(state, range(160)):
        state["total"] += get_vector(step % 130)
        emit_values(worker, step, state["total"])
