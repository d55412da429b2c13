"""The loop names stepmark.Rollback, and computes in a thread pool."""

# workers = 2

from concurrent.futures import ThreadPoolExecutor

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values

import stepmark


def train(worker):
    state = {"weights": np.zeros(4)}
    pool = ThreadPoolExecutor(2)
    try:
        for batch in worker.steps(state, create_loader(batch_size=2)):
            future = pool.submit(compute_gradient, state["weights"], batch.records)
            loss, gradient = future.result()
            state["weights"] -= 0.02 * worker.all_reduce(gradient)
            emit_values(worker, batch.step, loss)
    except stepmark.Rollback:
        print("rolling back")
        raise
    finally:
        pool.shutdown()
