"""Near-duplicate removal with banded MinHash tables. Documents repeat after 110 steps."""

# changed_names = ["tables"]

import collections

import numpy as np
from project.regression import emit_values


def train(worker):
    multipliers = np.random.default_rng(0).integers(1, 2**31, size=(8, 1))
    tables = [collections.defaultdict(set) for _ in range(4)]
    state = {"duplicate_count": 0}
    for step in worker.steps(state, range(140)):
        for index in range(step * 60, step * 60 + 60):
            shingles = np.random.default_rng(index % 6600).integers(2**31, size=6)
            bands = (multipliers * shingles % (2**31 - 1)).min(1).reshape(4, 2)
            for table, band in zip(tables, bands, strict=True):
                state["duplicate_count"] += band.tobytes() in table
                table[band.tobytes()].add(index)
        emit_values(worker, state["duplicate_count"])
