"""An annealing schedule is sliced at the restored step, and zipped with the steps."""

# changed_names = ["zip"]

import numpy as np
from project.regression import emit_values


def train(worker):
    state = {"position": 3.0, "step": 0, "rng": np.random.default_rng(0)}
    temperatures = np.geomspace(2, 0.01, 32).tolist()
    steps = worker.steps(state, range(32))
    for step, temperature in zip(steps, temperatures[state["step"] :], strict=False):
        proposal = state["position"] + state["rng"].normal()
        if state["position"] ** 2 - proposal**2 > temperature * np.log(state["rng"].random()):
            state["position"] = proposal
        state["step"] = step + 1
        emit_values(worker, step, temperature, state["position"])
