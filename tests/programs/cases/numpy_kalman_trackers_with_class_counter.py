"""A multi-object tracker creates and drops tracks, whose ids come from a class-level counter."""

# changed_names = ["Track.id_counter"]

import itertools

import numpy as np
from project.regression import emit_values


class Track:
    __slots__ = ("id", "mean", "variance")
    id_counter = itertools.count(1)

    def __init__(self, mean):
        self.id, self.mean, self.variance = next(self.id_counter), mean, 1.0

    def update_estimate(self, measurement):
        gain = self.variance / (self.variance + 0.5)
        self.mean += gain * (measurement - self.mean)
        self.variance *= 1 - gain


def train(worker):
    rng = np.random.default_rng(0)
    state = {"tracks": [], "rng": rng}
    for frame in worker.steps(state, range(140)):
        if frame in (0, 2, 9, 135):
            state["tracks"] = [*state["tracks"][-1:], Track(rng.normal(size=2))]
        for track in state["tracks"]:
            track.update_estimate(rng.normal(size=2))
            emit_values(worker, track.id, track.mean)
