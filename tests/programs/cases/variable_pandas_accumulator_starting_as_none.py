"""A Series of counts starts as None, is added to in each step, and is written after the loop."""

# changed_names = ["totals"]

import pandas as pd
from project.regression import create_loader, emit_values


def train(worker):
    totals = None
    for batch in worker.steps({}, create_loader()):
        counts = pd.Series(batch.records[:, 4].round()).value_counts()
        totals = counts if totals is None else totals.add(counts, fill_value=0)
        emit_values(worker, batch.step, len(counts))
    totals.to_csv("result.csv")
