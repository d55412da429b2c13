"""A Gibbs sampler appends its trace to an array.array, which is saved after the loop."""

# changed_names = ["trace"]

import array
import random

import numpy as np
from project.regression import emit_values


def train(worker):
    state = {"x": 0.0, "y": 0.0, "rng": random.Random(0)}
    trace = array.array("d")
    for step in worker.steps(state, range(32)):
        state["x"] = state["rng"].gauss(0.8 * state["y"], 0.6)
        state["y"] = state["rng"].gauss(0.8 * state["x"], 0.6)
        trace.append(state["x"])
        emit_values(worker, step, state["x"])
    np.save("result.npy", trace)
