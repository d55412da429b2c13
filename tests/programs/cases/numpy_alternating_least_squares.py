"""Matrix factorization updates rows through views that were taken before the loop."""

import numpy as np
from project.regression import emit_values


def train(worker):
    rng = np.random.default_rng(0)
    ratings = rng.random((6, 6))
    factors = np.zeros(6, dtype=[("user", "f8", 2), ("item", "f8", 2)])
    factors["item"] = rng.random((6, 2))
    phases = [
        (list(factors["user"]), factors["item"], ratings),
        (list(factors["item"]), factors["user"], ratings.T),
    ]
    for step in worker.steps({"factors": factors}, range(36)):
        rows, fixed, targets = phases[step % 2]
        for row, target in zip(rows, targets, strict=True):
            row[:] = np.linalg.solve(fixed.T @ fixed + 0.1 * np.eye(2), fixed.T @ target)
        emit_values(worker, factors["user"][0])
