"""A Metropolis sampler draws from the global generators, with their cached Gaussians."""

import math
import random

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    random.seed(1)
    np.random.seed(2)
    state = {"weights": np.zeros(4), "samples": []}
    for batch in worker.steps(state, create_loader()):
        proposal = state["weights"] + np.random.randn(5)[:4] * random.gauss(0.3, 0.05)
        loss, _ = compute_gradient(state["weights"], batch.records)
        if math.log(random.random()) < loss - compute_gradient(proposal, batch.records)[0]:
            state["weights"] = proposal
        state["samples"].append(state["weights"])
        emit_values(worker, batch.step, loss)
