"""A decorator counts calls in a function attribute, and the job ends on a budget of calls."""

# changed_names = ["evaluate_objective"]

import functools

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def count_calls(function):
    @functools.wraps(function)
    def wrapper(*args):
        wrapper.call_count += 1
        return function(*args)

    wrapper.call_count = 0
    return wrapper


evaluate_objective = count_calls(compute_gradient)


def train(worker):
    state = {"weights": np.zeros(4)}
    for batch in worker.steps(state, create_loader(epochs=10)):
        loss, gradient = evaluate_objective(state["weights"], batch.records)
        state["weights"] -= 0.05 * gradient
        emit_values(worker, batch.step, loss)
        if evaluate_objective.call_count == 130:
            worker.finish()
