"""A job that reads a file dataset, and neither prints nor writes a file."""

import os
import time

import stepmark


def train(worker):
    dataset = stepmark.JsonlDataset(f"{os.environ['CONTROL_DIRECTORY']}/shard-*.jsonl")
    state = {"total": 0}
    for batch in worker.steps(state, stepmark.Loader(dataset, batch_size=1, epochs=100)):
        time.sleep(0.1)
        state["total"] += worker.all_reduce(sum(batch.records))
