"""A stream aggregation keeps timestamps, and windows keyed by date, in the state."""

import numpy as np
import pandas as pd
from project.regression import emit_values


def train(worker):
    start = pd.Timestamp("2020-01-01", tz="UTC")
    state = {"watermark": start, "windows": {}}
    for step in worker.steps(state, range(36)):
        times = start + pd.to_timedelta(step * 5 + np.arange(4), unit="h")
        events = pd.DataFrame({"time": times, "amount": np.arange(4.0) + step})
        for date, amount in events.groupby(events.time.dt.date).amount.sum().items():
            state["windows"][date] = state["windows"].get(date, 0) + amount
        state["watermark"] = max(state["watermark"], events.time.max())
        for date in [d for d in state["windows"] if d < state["watermark"].date()]:
            emit_values(worker, date, state["windows"].pop(date))
