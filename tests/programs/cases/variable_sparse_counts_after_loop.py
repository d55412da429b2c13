"""A SciPy sparse matrix counts the transitions of a random walk, and is saved after the loop."""

# changed_names = ["transition_counts"]

import numpy as np
from project.regression import emit_values
from scipy import sparse


def train(worker):
    state = {"node": 0, "rng": np.random.default_rng(0)}
    transition_counts = sparse.lil_matrix((6, 6))
    for step in worker.steps(state, range(32)):
        next_node = int(state["rng"].integers(6))
        transition_counts[state["node"], next_node] += 1
        state["node"] = next_node
        emit_values(worker, step, next_node)
    np.save("result.npy", transition_counts.toarray())
