"""Prints when the ranks sent their bytes. Usage: python report_rounds.py GATHERED_DIRECTORY"""

import sys
from pathlib import Path

import numpy as np

from stepmark.bench.run_log import read_run_log
from stepmark.parts.streams import ROUND_BYTES

np.set_printoptions(suppress=True, linewidth=200, precision=2)
directory = Path(sys.argv[1])
log = read_run_log(directory)
periods = log.compute_periods()
rounds = {path.parent.name: np.fromfile(path).reshape(-1, 6) for path in directory.glob("*/rounds")}
print("rank, mean wait, first and last round, MB open, in guard, working, forced; MB/s waiting")
for commit in (event for event in log.select_events("commit") if event["gated_bytes"]):
    end_time = commit["time"]
    start_time = end_time - commit["commit_latency_seconds"]
    rows = []
    for start in (start for start in log.starts if start.generation == commit["generation"]):
        times = rounds[start.host][:, 0]
        selected = rounds[start.host][(start_time - 1 < times) & (times < end_time)]
        times, _, counts, is_open, is_working, is_free = selected.T
        megabytes = counts * ROUND_BYTES / 1e6
        waits = [
            step.exchange_seconds - min(other.exchange_seconds for other in period.ranks)
            for period in periods
            if times[0] < period.end_time and period.begin_time < times[-1]
            for step in period.ranks
            if step.rank == start.rank
        ] or [np.nan]
        shares = [megabytes @ kind for kind in (is_open, 1 - is_open - is_working, is_working)]
        rate = sum(shares[:2]) / max(sum(waits), 1e-3)
        shares.append(megabytes @ (1 - is_free))
        rows.append([start.rank, np.mean(waits), *(times[[0, -1]] - start_time), *shares, rate])
    table = np.array(sorted(rows, key=lambda row: row[1]))
    print(f"step {commit['step']}: L {end_time - start_time:.1f}, last {table[:, 3].max():.1f}")
    print(table[:5], "the slowest ranks")
    print(np.array([part.mean(0) for part in np.array_split(table, 6)]), "means of sixths")
