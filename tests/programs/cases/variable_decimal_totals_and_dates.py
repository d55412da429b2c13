"""A ledger keeps Decimal balances and opening dates, which matter only after the loop."""

# changed_names = ["balances", "first_dates"]

from collections import defaultdict
from datetime import date, timedelta
from decimal import Decimal
from pathlib import Path

from project.regression import create_loader, emit_values


def train(worker):
    balances = defaultdict(Decimal)
    first_dates = {}
    for batch in worker.steps({}, create_loader()):
        account = batch.step % 3
        balances[account] += Decimal(f"{batch.records.sum():.2f}")
        if account not in first_dates:
            first_dates[account] = date(2020, 1, 1) + timedelta(days=batch.step)
        emit_values(worker, batch.step, account)
    Path("result.txt").write_text(repr((balances, first_dates)))
