"""The loop is in a helper, and a bound method appends to a list of its caller."""

# changed_names = ["losses", "report_loss"]

import json
from pathlib import Path

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def fit_weights(worker, report_loss):
    state = {"weights": np.zeros(4)}
    for batch in worker.steps(state, create_loader()):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * gradient
        report_loss(loss)
        emit_values(worker, batch.step, loss)


def train(worker):
    losses = []
    fit_weights(worker, losses.append)
    Path("result.json").write_text(json.dumps(losses))
