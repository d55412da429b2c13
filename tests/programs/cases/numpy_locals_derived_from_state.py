"""Locals are read from the state after the restore, and written back at the end of each step."""

# changed_names = ["best", "duration_count", "durations", "learning_rates", "step"]

import time

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4), "step": 0, "best": np.inf}
    batches = worker.steps(state, create_loader())
    step, best = state["step"], state["best"]
    learning_rates = (0.1 / (1 + index) for index in range(step, 32))
    durations, duration_count = np.zeros(32 - step), 0
    for batch in batches:
        start_time = time.perf_counter()
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= next(learning_rates) * gradient
        step, best = step + 1, min(best, loss)
        state.update(step=step, best=best)
        durations[duration_count] = time.perf_counter() - start_time
        duration_count += 1  # noqa: SIM113
        emit_values(worker, step, best)
    print(durations.mean())
