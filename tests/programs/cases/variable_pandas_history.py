"""A DataFrame outside the state gets a row in each step, and is written after the loop."""

# changed_names = ["history"]

import numpy as np
import pandas as pd
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4)}
    history = pd.DataFrame(columns=["step", "loss"])
    for batch in worker.steps(state, create_loader()):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * gradient
        history.loc[len(history)] = [batch.step, loss]
        emit_values(worker, batch.step, loss)
    history.to_csv("result.csv")
