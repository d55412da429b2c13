"""Deduplication keeps the first row of each key as a pandas Series, and writes them at the end."""

# changed_names = ["first_rows"]

import pandas as pd
from project.regression import create_loader, emit_values


def train(worker):
    first_rows = {}
    for batch in worker.steps({}, create_loader()):
        for _, row in pd.DataFrame(batch.records).iterrows():
            key = round(row[4])
            if key not in first_rows:
                first_rows[key] = row
        emit_values(worker, batch.step)
    pd.DataFrame(first_rows).to_csv("result.csv")
