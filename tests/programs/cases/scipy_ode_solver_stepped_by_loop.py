"""An adaptive solver integrates the Lorenz system. Its interpolants are joined after the loop."""

# changed_names = ["interpolants", "solver"]

import numpy as np
from project.regression import emit_values
from scipy.integrate import RK45, OdeSolution


def compute_derivative(time, point):
    x, y, z = point
    return [10 * (y - x), x * (28 - z) - y, x * y - 8 / 3 * z]


def train(worker):
    solver = RK45(compute_derivative, 0.0, np.ones(3), t_bound=100)
    times, interpolants = [0.0], []
    for step in worker.steps({"times": times}, range(32)):
        solver.step()
        times.append(solver.t)
        interpolants.append(solver.dense_output())
        emit_values(worker, step, solver.y)
    np.save("result.npy", OdeSolution(times, interpolants)(np.linspace(0, solver.t)))
