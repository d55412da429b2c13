"""Step 3 calibrates a field of the parsed arguments, which is first used at step 130."""

# changed_names = ["args.clip_norm"]

import argparse

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values

parser = argparse.ArgumentParser()
parser.add_argument("--clip-norm", type=float, default=10.0)
args = parser.parse_args()


def train(worker):
    state = {"weights": np.zeros(4)}
    for batch in worker.steps(state, create_loader(epochs=10)):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        if batch.step == 3:
            args.clip_norm = 0.01 * np.linalg.norm(gradient)
        if batch.step >= 130:
            gradient = gradient.clip(-args.clip_norm, args.clip_norm)
        state["weights"] -= 0.05 * gradient
        emit_values(worker, batch.step, loss)
