"""Early steps lower a field of a Pydantic configuration, which is first read at step 130."""

# changed_names = ["config"]

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values
from pydantic import BaseModel


class Config(BaseModel):
    learning_rate: float = 0.05
    final_learning_rate: float = 0.05


def train(worker):
    state, config = {"weights": np.zeros(4)}, Config()
    for batch in worker.steps(state, create_loader(epochs=10)):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        if loss > 1:
            config.final_learning_rate *= 0.9
        rate = config.learning_rate if batch.step < 130 else config.final_learning_rate
        state["weights"] -= rate * gradient
        emit_values(worker, batch.step, loss)
