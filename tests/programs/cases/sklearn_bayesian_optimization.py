"""Bayesian optimization refits a Gaussian process every 4 steps, and draws Halton candidates."""

import numpy as np
from project.regression import emit_values
from scipy.stats import qmc
from sklearn.gaussian_process import GaussianProcessRegressor
from sklearn.gaussian_process.kernels import Matern, WhiteKernel


def train(worker):
    surrogate = GaussianProcessRegressor(Matern(0.3) + WhiteKernel(0.01), optimizer=None)
    sampler, points, values = qmc.Halton(2, seed=0), [], []
    state = {"surrogate": surrogate, "sampler": sampler, "points": points, "values": values}
    for step in worker.steps(state, range(32)):
        candidates = sampler.random(8)
        means, deviations = surrogate.predict(candidates, return_std=True)
        points.append(candidates[np.argmax(means + deviations)])
        values.append(np.sin(5 * points[-1]).sum())
        if step % 4 == 3:
            surrogate.fit(points, values)
        emit_values(worker, step, values[-1])
