"""worker.steps is called before the loop, and variables are then read from the restored state."""

# changed_names = ["record_count", "weights"]

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4), "record_count": 0}
    batches = worker.steps(state, create_loader())
    weights, record_count = state["weights"], state["record_count"]
    print(f"starting after {record_count} records")
    for batch in batches:
        loss, gradient = compute_gradient(weights, batch.records)
        weights = weights - 0.05 * gradient
        record_count += len(batch.records)
        state.update(weights=weights, record_count=record_count)
        emit_values(worker, record_count, loss)
