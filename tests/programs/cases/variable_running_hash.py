"""A hashlib object digests the records, and is written after the loop."""

# changed_names = ["input_hash"]

import hashlib
from pathlib import Path

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4)}
    input_hash = hashlib.sha256()
    for batch in worker.steps(state, create_loader()):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * gradient
        input_hash.update(batch.records.tobytes())
        emit_values(worker, batch.step, loss)
    Path("result.txt").write_text(input_hash.hexdigest())
