"""Batch inference fills a column of the input table, which is written after the loop."""

# changed_names = ["table"]

import numpy as np
import pandas as pd
from project.regression import emit_values


def train(worker):
    table = pd.read_json("data/shard-0.jsonl", lines=True)
    table["score"], table["status"] = np.nan, "pending"
    for index in worker.steps({}, range(len(table))):
        table.at[index, "score"] = np.tanh(sum(table.at[index, "features"]))
        table.at[index, "status"] = "scored"
        emit_values(worker, index)
    table.to_csv("result.csv")
