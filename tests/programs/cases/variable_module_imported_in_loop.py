"""The module that collects metrics is first imported inside a step."""

# changed_names = ["project.metrics.HISTORY"]

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def report_loss(loss):
    from project import metrics

    metrics.log_metric("loss", loss)
    metrics.write_summary("result.json")


def train(worker):
    state = {"weights": np.zeros(4)}
    for batch in worker.steps(state, create_loader()):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * gradient
        if batch.step % 7 == 2:
            report_loss(loss)
        emit_values(worker, batch.step, loss)
