"""A frozen SciPy distribution with its own generator perturbs the weights every 130 steps."""

# changed_names = ["perturbation"]

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values
from scipy import stats


def train(worker):
    state = {"weights": np.zeros(4)}
    perturbation = stats.t(df=5, scale=0.1)
    perturbation.random_state = np.random.default_rng(0)
    for batch in worker.steps(state, create_loader(epochs=10)):
        if batch.step % 130 == 0:
            state["weights"] += perturbation.rvs(4)
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * gradient
        emit_values(worker, batch.step, loss)
