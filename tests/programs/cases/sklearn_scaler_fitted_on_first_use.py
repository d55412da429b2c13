"""A scaler is fitted to constant calibration data on first use, which a flag records."""

# changed_names = ["is_fitted", "scaler"]

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values, generate_rows
from sklearn.preprocessing import StandardScaler


def train(worker):
    state = {"weights": np.zeros(4)}
    scaler, is_fitted = StandardScaler(), False
    for batch in worker.steps(state, create_loader()):
        if not is_fitted:
            scaler.fit(generate_rows(np.arange(64)))
            is_fitted = True
        loss, gradient = compute_gradient(state["weights"], scaler.transform(batch.records))
        state["weights"] -= 0.05 * gradient
        emit_values(worker, batch.step, loss)
