"""A trainer class counts its steps, and decays its learning rate at step 130."""

# changed_names = ["self.global_step", "self.losses"]

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


class Trainer:
    def __init__(self, worker):
        self.worker = worker
        self.state = {"weights": np.zeros(4)}
        self.global_step = 0
        self.learning_rate = 0.05
        self.losses = []

    def apply_batch(self, rows):
        loss, gradient = compute_gradient(self.state["weights"], rows)
        self.state["weights"] -= self.learning_rate * gradient
        self.losses.append(loss)
        self.global_step += 1
        if self.global_step == 130:
            self.learning_rate /= 10

    def fit(self):
        for batch in self.worker.steps(self.state, create_loader(epochs=10)):
            self.apply_batch(batch.records)
            emit_values(self.worker, batch.step, self.losses[-1])


def train(worker):
    Trainer(worker).fit()
