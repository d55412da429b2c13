"""Two ranks run chains at different temperatures, and sum their local counters at step 130."""

# workers = 2
# changed_names = ["accepted_count"]

import numpy as np
from project.regression import create_loader, emit_values


def train(worker):
    state = {"position": 0.0, "rng": np.random.default_rng(worker.rank)}
    draw_normal, draw_uniform = state["rng"].normal, state["rng"].random
    accepted_count = 0
    for batch in worker.steps(state, create_loader(epochs=9, batch_size=2)):
        proposal = state["position"] + draw_normal()
        if state["position"] ** 2 - proposal**2 > (1 + worker.rank) * np.log(draw_uniform()):
            state["position"] = proposal
            accepted_count += 1
        if batch.step % 4 == 3:
            state["position"] = worker.all_reduce(state["position"]) - state["position"]
        if batch.step == 130:
            emit_values(worker, "accepted", worker.all_reduce(accepted_count))
        emit_values(worker, batch.step, state["position"])
