"""A bootstrap caches bound methods in locals. Only the method refers to its generator."""

# changed_names = ["append_mean", "draw_sample", "means"]

import numpy as np
from project.regression import emit_values


def train(worker):
    data = np.load("data/shard-0.npy")
    means = []
    append_mean, draw_sample = means.append, np.random.RandomState(0).choice
    state = {"total": 0}
    for index in worker.steps(state, range(32)):
        state["total"] += int(data[index].sum())
        append_mean(draw_sample(data[index], 8).mean())
        emit_values(worker, state["total"])
    np.save("result.npy", means)
