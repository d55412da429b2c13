"""Rank 1 reads one record that makes its term of the sum NaN, and with it the weights."""

import numpy as np

import stepmark

BAD_STEP = 23


def train(worker):
    dataset = stepmark.GeneratedDataset(np.copy, record_count=240, version="1")
    state = {"weights": np.zeros(2)}
    for batch in worker.steps(state, stepmark.Loader(dataset, batch_size=2)):
        gradient = 1 + 0 * state["weights"]
        if (batch.step, worker.rank) == (BAD_STEP, 1):
            print("bad records", *batch.ids)
            gradient[1] = np.nan
        state["weights"] += worker.all_reduce({"weights": gradient})["weights"]
        worker.log({"norm": state["weights"].sum()})
