"""A generator around worker.steps counts the records, for a curriculum that ends at 520."""

# changed_names = ["generator", "record_count"]

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def apply_curriculum(batches):
    record_count = 0
    for batch in batches:
        record_count += len(batch.records)
        yield batch.step, batch.records.clip(-1, 1) if record_count < 520 else batch.records


def train(worker):
    state = {"weights": np.zeros(4)}
    for step, rows in apply_curriculum(worker.steps(state, create_loader(epochs=10))):
        loss, gradient = compute_gradient(state["weights"], rows)
        state["weights"] -= 0.05 * gradient
        emit_values(worker, step, loss)
