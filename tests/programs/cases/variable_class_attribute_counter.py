"""A class attribute counts the clipped gradients, and is written after the loop."""

# changed_names = ["Statistics.clip_count"]

from pathlib import Path

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


class Statistics:
    clip_count = 0


def train(worker):
    state = {"weights": np.zeros(4)}
    for batch in worker.steps(state, create_loader()):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        Statistics.clip_count += int(np.abs(gradient).max() > 1)
        state["weights"] -= 0.05 * gradient.clip(-1, 1)
        emit_values(worker, batch.step, loss)
    Path("result.txt").write_text(str(Statistics.clip_count))
