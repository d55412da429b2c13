"""A flag records that an in-memory SQLite database has received its constant table."""

# changed_names = ["table.connection", "table.is_loaded"]

import sqlite3

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


class RateTable:
    def __init__(self):
        self.connection = sqlite3.connect(":memory:")
        self.is_loaded = False

    def get_rate(self, epoch):
        if not self.is_loaded:
            self.connection.execute("CREATE TABLE rates (epoch, rate)")
            self.connection.executemany("INSERT INTO rates VALUES (?, ?)", [(0, 0.1), (1, 0.01)])
            self.is_loaded = True
        query = "SELECT rate FROM rates WHERE epoch = ?"
        return self.connection.execute(query, [epoch]).fetchone()[0]


def train(worker):
    state = {"weights": np.zeros(4)}
    table = RateTable()
    for batch in worker.steps(state, create_loader()):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= table.get_rate(batch.epoch) * gradient
        emit_values(worker, batch.step, loss)
