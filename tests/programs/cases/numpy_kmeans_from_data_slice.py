"""The centroids start as a slice of data that each step reads."""

import numpy as np
from project.regression import create_loader, emit_values


def train(worker):
    points = np.random.default_rng(0).normal(size=(20, 5))
    state = {"centroids": points[:3], "counts": np.ones(3)}
    for batch in worker.steps(state, create_loader()):
        for row in batch.records:
            is_nearest = np.eye(3)[np.linalg.norm(state["centroids"] - row, axis=1).argmin()]
            state["counts"] += is_nearest
            rates = (is_nearest / state["counts"])[:, None]
            state["centroids"] = state["centroids"] + rates * (row - state["centroids"])
        distances = np.linalg.norm(points[:, None] - state["centroids"], axis=2)
        emit_values(worker, batch.step, distances.min(axis=1).sum())
