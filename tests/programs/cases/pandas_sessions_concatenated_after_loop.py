"""Sessionization carries the open rows to the next chunk, and collects categorical summaries."""

import pandas as pd
from project.regression import emit_values

import stepmark


def train(worker):
    state = {"open_rows": pd.DataFrame(), "summaries": []}
    loader = stepmark.Loader(stepmark.JsonlDataset("data/*.jsonl"), batch_size=4, shuffle=False)
    for batch in worker.steps(state, loader):
        chunk = pd.DataFrame(batch.records).convert_dtypes()
        chunk["session"] = chunk["id"] // 7
        chunk["length"] = pd.cut(chunk["text"].str.len(), [0, 25, 100])
        chunk["month"] = pd.to_datetime(chunk["id"], unit="D").dt.to_period("M")
        rows = pd.concat([state["open_rows"], chunk], ignore_index=True)
        is_open = rows["session"] == rows["session"].max()
        state["open_rows"] = rows[is_open]
        groups = rows[~is_open].groupby(["month", "session", "length"])
        state["summaries"].append(groups.agg({"label": ["sum", "count"]}))
        emit_values(worker, batch.step, len(rows))
    pd.concat(state["summaries"]).to_csv("result.csv")
