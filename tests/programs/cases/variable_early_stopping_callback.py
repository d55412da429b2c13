"""A callback in a list finishes the job after 120 steps without improvement."""

# changed_names = ["callbacks"]

import math

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


class EarlyStopping:
    best_loss = math.inf
    stale_count = 0

    def on_step_end(self, worker, loss):
        self.stale_count += 1
        if loss < self.best_loss - 0.5:
            self.best_loss, self.stale_count = loss, 0
        if self.stale_count == 120:
            worker.finish()


def train(worker):
    state = {"weights": np.zeros(4)}
    callbacks = [EarlyStopping()]
    for batch in worker.steps(state, create_loader(epochs=10)):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * gradient
        emit_values(worker, batch.step, loss)
        for callback in callbacks:
            callback.on_step_end(worker, loss)
