"""A flag records that this process has opened its log file."""

# changed_names = ["logger.is_initialized", "logger.writer"]

import csv
from pathlib import Path

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


class CsvLogger:
    def __init__(self, path):
        self.path = path
        self.is_initialized = False

    def write_row(self, **values):
        if not self.is_initialized:
            self.writer = csv.DictWriter(self.path.open("a"), list(values))
            self.writer.writeheader()
            self.is_initialized = True
        self.writer.writerow(values)


def train(worker):
    state = {"weights": np.zeros(4)}
    logger = CsvLogger(Path("metrics.csv"))
    for batch in worker.steps(state, create_loader()):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * gradient
        logger.write_row(step=batch.step, loss=loss)
        emit_values(worker, batch.step, loss)
