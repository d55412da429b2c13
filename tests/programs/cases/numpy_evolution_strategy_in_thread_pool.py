"""An evolution strategy evaluates its population in a thread pool that a class creates lazily."""

# changed_names = ["Evaluator.pool"]

from concurrent.futures import ThreadPoolExecutor

import numpy as np
from project.regression import compute_gradient, emit_values, generate_rows

ROWS = generate_rows(np.arange(16))


class Evaluator:
    pool = None

    @classmethod
    def submit_candidate(cls, weights):
        cls.pool = cls.pool or ThreadPoolExecutor(2)
        return cls.pool.submit(compute_gradient, weights, ROWS)


def train(worker):
    state = {"mean": np.zeros(4), "rng": np.random.default_rng(0)}
    for step in worker.steps(state, range(32)):
        noise = state["rng"].normal(size=(8, 4))
        futures = [Evaluator.submit_candidate(state["mean"] + 0.1 * row) for row in noise]
        losses = np.array([future.result()[0] for future in futures])
        state["mean"] -= 0.02 * (losses - losses.mean()) / losses.std() @ noise
        emit_values(worker, step, losses.min())
