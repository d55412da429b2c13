"""A meter with slots, outside the state, is replaced in each epoch."""

# changed_names = ["meter"]

from dataclasses import dataclass

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


@dataclass(slots=True)
class AverageMeter:
    total: float = 0.0
    count: int = 0

    def add_value(self, value):
        self.total += value
        self.count += 1


def train(worker):
    state = {"weights": np.zeros(4)}
    for batch in worker.steps(state, create_loader()):
        if batch.step % 16 == 0:
            meter = AverageMeter()
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * gradient
        meter.add_value(loss)
        if batch.step % 16 == 15:
            emit_values(worker, batch.epoch, meter.total / meter.count)
