"""A job that every release can run. Its steps create an array, as Adam creates its moments."""

import time

import numpy as np


def train(worker):
    state = {"weights": np.zeros(8)}
    for step in worker.steps(state, range(300)):
        time.sleep(0.02)
        state["moment"] = 0.9 * state.get("moment", np.zeros(8)) + step
        state["weights"] += worker.all_reduce(state["moment"])
        worker.emit(f"{step} {state['weights'][0]}\n".encode())
