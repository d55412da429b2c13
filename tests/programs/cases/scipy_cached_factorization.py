"""An implicit heat equation solver factorizes its matrix again when the time step changes."""

# changed_names = ["factorized_time_step"]

import numpy as np
from project.regression import emit_values
from scipy import sparse
from scipy.sparse.linalg import splu

LAPLACIAN = sparse.diags([1.0, -2.0, 1.0], [-1, 0, 1], shape=(8, 8), format="csc")


def train(worker):
    state = {"temperature": np.arange(8.0)}
    factorized_time_step = 0.1
    solver = splu(sparse.identity(8, format="csc") - factorized_time_step * LAPLACIAN)
    for step in worker.steps(state, range(32)):
        time_step = 0.1 * (1 + step // 8)
        if time_step != factorized_time_step:
            solver = splu(sparse.identity(8, format="csc") - time_step * LAPLACIAN)
            factorized_time_step = time_step
        state["temperature"] = solver.solve(state["temperature"])
        emit_values(worker, step, state["temperature"])
