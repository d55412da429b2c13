import numpy as np

import stepmark


def train(worker):
    state = {"weights": np.zeros(int(worker.args[0]), np.uint8)}
    dataset = stepmark.GeneratedDataset(np.copy, record_count=2)
    for _ in worker.steps(state, stepmark.Loader(dataset, batch_size=1, seed=1)):
        state["weights"][0] += 1
