"""A primed coroutine accumulates the losses into a report, which is written after the loop."""

# changed_names = ["averager", "report"]

import itertools
import json
from pathlib import Path

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def average_values(report):
    total = 0.0
    for count in itertools.count(1):
        total += yield
        report["mean"] = total / count


def train(worker):
    report = {}
    averager = average_values(report)
    next(averager)
    state = {"weights": np.zeros(4)}
    for batch in worker.steps(state, create_loader()):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * gradient
        averager.send(loss)
        emit_values(worker, loss)
    Path("result.json").write_text(json.dumps(report))
