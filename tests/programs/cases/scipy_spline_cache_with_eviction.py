"""A bounded cache of splines keeps its eviction order in a separate deque."""

# changed_names = ["INSERTION_ORDER", "SPLINES"]

from collections import deque

import numpy as np
from project.regression import emit_values
from scipy.interpolate import CubicSpline

SPLINES = {}
INSERTION_ORDER = deque()


def get_spline(frequency):
    if frequency not in SPLINES:
        if len(INSERTION_ORDER) == 3:
            del SPLINES[INSERTION_ORDER.popleft()]
        knots = np.linspace(-2, 2, 9)
        SPLINES[frequency] = CubicSpline(knots, np.cos(frequency * knots))
        INSERTION_ORDER.append(frequency)
    return SPLINES[frequency]


def train(worker):
    state = {"positions": np.linspace(-1, 1, 3)}
    for step in worker.steps(state, range(32)):
        state["positions"] += 0.01 * get_spline(step // 2 % 5)(state["positions"])
        emit_values(worker, step, state["positions"])
