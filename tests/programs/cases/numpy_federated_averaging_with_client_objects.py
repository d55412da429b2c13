"""Two ranks sample clients, each with a generator and a control variate, and sum the updates."""

# workers = 2

from functools import cached_property

import numpy as np
from project.regression import compute_gradient, emit_values, generate_rows


class Client:
    def __init__(self, rng):
        self.rng, self.control = rng, np.zeros(4)

    @cached_property
    def rows(self):
        return generate_rows(self.rng.integers(1000, size=12))

    def compute_update(self, weights):
        _, gradient = compute_gradient(weights, self.rng.choice(self.rows, 4))
        update, self.control = gradient - 0.1 * self.control, gradient
        return update


def train(worker):
    rng = np.random.default_rng(worker.rank)
    state = {"weights": np.zeros(4), "rng": rng, "clients": [Client(r) for r in rng.spawn(20)]}
    for _ in worker.steps(state, range(36)):
        selected = rng.choice(state["clients"], 2, replace=False)
        state["weights"] -= 0.02 * worker.all_reduce(
            sum(c.compute_update(state["weights"]) for c in selected)
        )
        emit_values(worker, state["weights"])
