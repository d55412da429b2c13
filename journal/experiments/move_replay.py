"""Prints the simulated gain minus cost of the moves on a measured trace of machine speeds.

Usage, from the repository root: python -m journal.experiments.move_replay CSV_PATH [SEED_COUNT]
The file has a row for each step and a column for each machine, in percent of the median work time.
To replay another commit's planner, put its src directory on PYTHONPATH.
"""

import itertools
import sys

import numpy as np

from tests.unit.coordinator.move_replay import replay_job

STEP_COUNTS = {"17 min": 420, "30 h": 44_600}


def arrange_trace(trace, seed, slowness):
    """seed draws the spares, and an odd one reverses time. Rank 0 has slowness, unless it is 0."""
    arranged = np.random.default_rng(seed).permutation(trace, axis=1)[:: -1 if seed % 2 else 1]
    if slowness:
        arranged[:, 0] *= slowness / arranged[:, 0].mean()
    return arranged


def print_results(label, results):
    gains = [result.net_gain_seconds for result in results]
    print(
        f"{label}: {np.mean(gains):.0f} s ({min(gains):.0f} to {max(gains):.0f}),",
        f"{np.mean([len(result.move_steps) for result in results]):.1f} batches,",
        f"the first by step {max(sum(result.move_steps[:1]) for result in results)}",
        flush=True,
    )


if __name__ == "__main__":
    measured = np.loadtxt(sys.argv[1], delimiter=",") / 100
    seeds = range(int(sys.argv[2]) if sys.argv[2:] else 6)
    cases = {
        "measured": (measured, 0, np.inf),
        "new speeds every 3 h": (measured, 0, 4460),
        "equal means": (measured / measured.mean(axis=0), 0, np.inf),
        "one at 1.5x": (measured, 1.5, np.inf),
        "one at 2x": (measured, 2.0, np.inf),
    }
    for length, case, spare_count in itertools.product(STEP_COUNTS, cases, (10, 24)):
        trace, slowness, drift_steps = cases[case]
        traces = (arrange_trace(trace, seed, slowness) for seed in seeds)
        results = [
            replay_job(each, spare_count, STEP_COUNTS[length], drift_steps) for each in traces
        ]
        print_results(f"{length}, {case}, {spare_count} spares", results)
