"""Prints the totals and the shares of a run: python report_totals.py RESULTS_DIRECTORY

It divides the run by its steps' times alone, and so does not use the job's own account.
"""

import sys
from collections import defaultdict
from itertools import pairwise
from pathlib import Path

import numpy as np
from stepmark.bench.model import compute_expected_output
from stepmark.bench.spec import JobSpec

from report_time import Run

EXCHANGE_SECONDS, START_SECONDS, UPLOAD_SECONDS = 0.03, 4, 3
"""Of the limit. The first and the last were measured on bare sockets."""


def compute_mean(ranks, field):
    return np.mean([entry[field] for entry in ranks.values()])


def print_shares(run, periods):
    """Until 90% of the ranks have arrived, what the mean rank does."""
    for kind, group in periods.items():
        rows = []
        for _, _, ranks, arrivals in group:
            limit = np.percentile(list(arrivals.values()), 90)
            busy = np.minimum([arrivals[rank] for rank in ranks], limit)
            cpu = np.minimum([entry["work_cpu_seconds"] for entry in ranks.values()], busy)
            rows.append((cpu.mean(), (busy - cpu).mean(), limit - busy.mean()))
        shares = 100 * np.sum(rows, 0) / np.sum(rows)
        print(f"{kind}: computing %.0f%%, without a core %.0f%%, waiting %.0f%%" % tuple(shares))


def print_totals(run, periods):
    quiet, step_count = periods["quiet"], run.starts[0]["spec"]["steps"]
    work = np.mean([np.mean(list(arrivals.values())) for *_, arrivals in quiet])
    cpu = np.mean([compute_mean(ranks, "work_cpu_seconds") for _, _, ranks, _ in quiet])
    period = np.mean([end - start for start, end, *_ in quiet])
    tails = np.mean([np.percentile(list(p[3].values()), (90, 100)) for p in quiet], 0)
    limit = step_count * (work + EXCHANGE_SECONDS) + START_SECONDS + UPLOAD_SECONDS
    print(f"quiet step: {period:.2f} s; the mean rank works {work:.2f} s, with {cpu:.2f} s of CPU")
    print(f"its tail is {100 * (tails[1] - tails[0]) / period:.0f}%; limit {limit:.0f} s")
    print(f"work {step_count * work:.0f} s, waiting {step_count * (period - work):.0f} s")
    rest = run.events[-1]["time"] - run.origin - step_count * period
    print(f"all else {rest:.0f} s; {len(run.steps) - step_count} whole steps were repeated")
    failures = [event["time"] - run.origin for event in run.events if event["event"] == "failure"]
    ends = {key: np.median([e["end_time"] for e in r.values()]) for key, r in run.steps.items()}
    first_ends = [min(t for (_, s), t in ends.items() if s == step) for step in range(step_count)]
    delays = [(a - run.origin, b - a - period) for a, b in pairwise(first_ends)]
    during = sum(delay for time, delay in delays if failures[0] - 5 < time < failures[-1] + 15)
    print(f"of that, {during:.0f} s from the first fault to the last recovery")


def print_repairs(run):
    repairs = [span for span in run.spans if span["name"] == "repair"]
    print(f"{len(repairs)} repairs moved {sum(span['bytes'] for span in repairs) / 1e12:.2f} TB")
    times = [e["time"] - run.origin for e in run.events if e["event"] == "rewrite"]
    print("rewrites in each minute:", np.bincount(np.array(times, int) // 60).tolist())


def print_output_verdict(run, directory):
    start, [path] = run.starts[0], directory.glob("*/output")
    expected = compute_expected_output(JobSpec(**start["spec"]), start["world_size"])
    print("the output equals the model's:", path.read_bytes() == expected)


if __name__ == "__main__":
    run, periods = Run(Path(sys.argv[1])), defaultdict(list)
    for period in run.iterate_periods():
        periods[run.classify_period(*period[:2])].append(period)
    print_totals(run, periods)
    print_shares(run, periods)
    print_repairs(run)
    print_output_verdict(run, Path(sys.argv[1]))
