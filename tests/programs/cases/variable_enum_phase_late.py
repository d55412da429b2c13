"""An enumeration member records that the warmup has ended, which first matters at step 130."""

# changed_names = ["phase"]

import enum

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


class Phase(enum.Enum):
    WARMUP = 1
    CONSTANT = 2
    DECAY = 3


def train(worker):
    state = {"weights": np.zeros(4)}
    phase = Phase.WARMUP
    for batch in worker.steps(state, create_loader(epochs=10)):
        if batch.step in (3, 130):
            phase = Phase(phase.value + 1)
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= (0.005 if phase is Phase.DECAY else 0.05) * gradient
        emit_values(worker, batch.step, loss)
