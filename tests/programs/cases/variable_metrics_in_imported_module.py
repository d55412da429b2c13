"""Another module of the project collects metrics, which are written after the loop."""

# changed_names = ["project.metrics.HISTORY"]

import numpy as np
from project.metrics import log_metric, write_summary
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4)}
    for batch in worker.steps(state, create_loader()):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * gradient
        log_metric("loss", loss)
        emit_values(worker, batch.step, loss)
    write_summary("result.json")
