"""Group sums are added in place to a Series and a DataFrame, which are written after the loop."""

# changed_names = ["counts", "totals"]

import pandas as pd
from project.regression import create_loader, emit_values


def train(worker):
    totals = pd.DataFrame(0.0, index=[0, 1], columns=range(5))
    counts = pd.Series(0, index=[0, 1])
    for batch in worker.steps({}, create_loader()):
        for label, group in pd.DataFrame(batch.records).groupby((batch.records[:, 4] > 0) * 1):
            totals.loc[label] += group.sum()
            counts.at[label] += len(group)
        emit_values(worker, batch.step)
    totals.div(counts, axis=0).to_csv("result.csv")
