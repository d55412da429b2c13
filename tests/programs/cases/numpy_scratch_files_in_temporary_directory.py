"""A dict maps each cached array to its file in this process's temporary directory."""

import tempfile
from pathlib import Path

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values, generate_rows


def train(worker):
    state = {"weights": np.zeros(4)}
    file_names = {}
    with tempfile.TemporaryDirectory(dir=".") as cache_directory:
        for batch in worker.steps(state, create_loader(), save_variables=False):
            fold = batch.step % 3
            if fold not in file_names:
                file_names[fold] = f"fold-{fold}.npy"
                np.save(
                    Path(cache_directory, file_names[fold]), generate_rows(np.arange(fold, 64, 3))
                )
            state["weights"] -= 0.05 * compute_gradient(state["weights"], batch.records)[1]
            rows = np.load(Path(cache_directory, file_names[fold]))
            emit_values(worker, batch.step, compute_gradient(state["weights"], rows)[0])
