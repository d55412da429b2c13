"""Replays the choice of a gated upload's holders on recorded steps: python report_receivers.py RESULTS_DIRECTORY

At each step it chooses the machines that have waited longest, as measured some steps earlier, and scores them on the next 8.
See journal/arrival-costs.md.
"""

import itertools
import sys
from pathlib import Path

import numpy as np

from report_time import Run

HOLDER_SHARE = 0.875
"""Of the ranks' machines, as in the recorded gated uploads."""
WINDOW_STEPS, STEAL_STEPS, UPLOAD_STEPS, MAX_AGE_STEPS = 30, 10, 8, 20
CORE_COUNT = 2


def print_generation(run, periods):
    arrivals = np.array([[arrivals[rank] for rank in sorted(arrivals)] for *_, arrivals in periods])
    waits, machines = arrivals.max(1, keepdims=True) - arrivals, [entry["machine"] for _, entry in sorted(periods[0][2].items())]
    starts, ends = np.array([period[:2] for period in periods]).T
    samples = [(run.samples[machine]["time"], run.samples[machine]["steal"]) for machine in machines]
    steal = np.array([(np.interp(ends, *s) - np.interp(starts, *s)) / (ends - starts) / 100 / CORE_COUNT for s in samples]).T
    for age, uses_steal in itertools.product((MAX_AGE_STEPS, 2), (False, True)):
        rows = []
        for start in range(MAX_AGE_STEPS + 4, len(periods) - UPLOAD_STEPS):
            end, upload = start - age, slice(start, start + UPLOAD_STEPS)
            fractions = np.average(steal[:end], 0, np.exp(np.arange(end) / STEAL_STEPS))
            weights = waits[max(0, end - WINDOW_STEPS) : end].mean(0) * (1 - uses_steal * fractions)
            holders = np.argsort(-weights)[: int(HOLDER_SHARE * len(weights))]
            rows.append((waits[upload].sum(0)[holders].min(), np.isin(arrivals[upload].argmax(1), holders).mean()))
        seconds, share = np.mean(rows, 0)
        print(f"  {age:2} steps old, steal {uses_steal}: a holder waits at least {seconds:.1f} s; one is last in {share:.0%} of steps")


if __name__ == "__main__":
    run = Run(Path(sys.argv[1]))
    for generation, group in itertools.groupby(run.iterate_periods(), lambda period: period[2][0]["generation"]):
        periods = [period for period in group if run.classify_period(*period[:2]) not in ("repair", "paced upload")]
        if len(periods) > 2 * WINDOW_STEPS:
            print(f"generation {generation}, {len(periods)} steps")
            print_generation(run, periods)
