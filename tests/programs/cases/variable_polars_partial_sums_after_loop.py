"""Each step appends a Polars aggregate to a list, which is combined after the loop."""

# changed_names = ["partial_sums"]

import polars as pl
from project.regression import create_loader, emit_values


def train(worker):
    partial_sums = []
    for batch in worker.steps({}, create_loader()):
        partial_sums.append(pl.DataFrame(batch.records).sum())
        emit_values(worker, batch.step)
    pl.concat(partial_sums).sum().write_csv("result.csv")
