"""A module-level dict and an lru_cache hold the results of pure functions."""

# changed_names = ["RATE_CACHE", "create_mask"]

import functools
import math

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values

RATE_CACHE = {}


@functools.lru_cache(maxsize=4)
def create_mask(phase):
    return np.arange(4) != phase


def get_rate(index):
    if index not in RATE_CACHE:
        RATE_CACHE[index] = 0.1 / math.sqrt(1 + index)
    return RATE_CACHE[index]


def train(worker):
    state = {"weights": np.zeros(4)}
    for batch in worker.steps(state, create_loader()):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= get_rate(batch.step // 3) * create_mask(batch.step % 5) * gradient
        emit_values(worker, batch.step, loss)
