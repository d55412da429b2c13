"""A CSV report accumulates in a StringIO, and is written after the loop."""

# changed_names = ["report", "writer"]

import csv
import io
from pathlib import Path

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4)}
    report = io.StringIO()
    writer = csv.writer(report)
    for batch in worker.steps(state, create_loader()):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * gradient
        writer.writerow([batch.step, loss])
        emit_values(worker, batch.step, loss)
    Path("result.csv").write_text(report.getvalue())
