"""Tabular Dyna-Q counts its transitions in nested defaultdicts with lambda factories."""

import collections
import random

import numpy as np
from project.regression import emit_values


def train(worker):
    values = collections.defaultdict(lambda: np.zeros(2))
    counts = collections.defaultdict(lambda: collections.defaultdict(lambda: 0))
    rng = random.Random(0)
    state = {"values": values, "counts": counts, "rng": rng, "position": 0}
    for _ in worker.steps(state, range(36)):
        action = rng.randrange(2)
        successor = (state["position"] + 2 * action - 1) % 5
        counts[state["position"], action][successor] += 1
        state["position"] = successor
        position, action = rng.choice(list(counts))
        for successor in counts[position, action]:
            values[position][action] = (successor == 3) + 0.9 * values[successor].max()
        emit_values(worker, values[position])
