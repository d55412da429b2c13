"""An optimizer class rebinds its moments, and updates weights that the state also holds."""

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


class Adam:
    def __init__(self, weights):
        self.weights = weights
        self.mean = self.variance = np.zeros_like(weights)
        self.step_count = 0

    def apply_gradient(self, gradient):
        self.step_count += 1
        self.mean = 0.9 * self.mean + 0.1 * gradient
        self.variance = 0.99 * self.variance + 0.01 * gradient**2
        self.weights -= (
            0.01 * self.mean / (1 - 0.9**self.step_count) / np.sqrt(self.variance + 1e-8)
        )

    def state_dict(self):
        return {"mean": self.mean, "variance": self.variance, "step_count": self.step_count}

    def load_state_dict(self, saved):
        vars(self).update(saved)


def train(worker):
    weights = np.zeros(4)
    optimizer = Adam(weights)
    for batch in worker.steps({"weights": weights, "optimizer": optimizer}, create_loader()):
        loss, gradient = compute_gradient(weights, batch.records)
        optimizer.apply_gradient(gradient)
        emit_values(worker, batch.step, loss)
