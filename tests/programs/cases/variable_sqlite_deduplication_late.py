"""An in-memory SQLite table removes duplicate keys, the first of which arrives at step 130."""

# changed_names = ["connection"]

import sqlite3

from project.regression import emit_values


def train(worker):
    state = {"unique_count": 0}
    connection = sqlite3.connect(":memory:")
    connection.execute("CREATE TABLE seen (key PRIMARY KEY)")
    for step in worker.steps(state, range(160)):
        key = step * 7 % 130
        if connection.execute("INSERT OR IGNORE INTO seen VALUES (?)", [key]).rowcount:
            state["unique_count"] += 1
            emit_values(worker, key)
