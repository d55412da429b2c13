"""A backtest keeps its holdings as a Series, and its trades as rows with zoned timestamps."""

import numpy as np
import pandas as pd
from project.regression import emit_values


def train(worker):
    dates = pd.bdate_range("2021-03-01", periods=37, tz="America/New_York")
    returns = np.random.default_rng(0).normal(0, 0.02, (37, 3))
    prices = pd.DataFrame(100 * np.exp(returns.cumsum(0)), dates, ["A", "B", "C"])
    state = {"holdings": pd.Series(1.0, prices.columns), "trades": [], "next_date": dates[5]}
    state["equity"] = pd.Series(np.nan, dates, name="equity")
    for step in worker.steps(state, range(32)):
        date = dates[step + 5]
        state["equity"].loc[date] = value = state["holdings"] @ prices.loc[date]
        if date >= state["next_date"]:
            weights = prices.loc[:date].pct_change(5).iloc[-1].rank() / 6
            state["holdings"] = weights * value / prices.loc[date]
            state["trades"].append({"date": date, "delay": date - state["next_date"]})
            state["next_date"] = date + pd.offsets.Week()
        emit_values(worker, date, value)
    state["equity"].shift(1, freq=state["equity"].index.freq).to_csv("result-equity.csv")
    pd.DataFrame(state["trades"]).to_csv("result-trades.csv")
