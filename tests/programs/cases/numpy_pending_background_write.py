"""Each step waits for the previous step's background write before it submits the next."""

# changed_names = ["pending_writes"]

from concurrent.futures import ThreadPoolExecutor

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def train(worker):
    state = {"weights": np.zeros(4)}
    pending_writes = []
    with ThreadPoolExecutor(1) as pool:
        for batch in worker.steps(state, create_loader()):
            loss, gradient = compute_gradient(state["weights"], batch.records)
            state["weights"] -= 0.05 * gradient
            while pending_writes:
                pending_writes.pop().result()
            pending_writes.append(pool.submit(np.save, "result.npy", state["weights"].copy()))
            emit_values(worker, batch.step, loss)
