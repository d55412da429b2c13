"""Writes trace.npz from a recorded run: PYTHONPATH=../time_profile python extract_trace.py RESULTS_DIRECTORY

It has the machines that ran a rank in both of the two longest generations, and the steps without a paced upload or a repair.
"""

import sys
from collections import Counter
from pathlib import Path

import numpy as np
from report_time import Run
from stepmark.agent.steal_time import TIME_CONSTANT_SECONDS

CORE_COUNT, TICKS_PER_SECOND = 2, 100


def compute_steal_fractions(samples, times, origin):
    """Return what an agent that started at origin would report at each of times."""
    seconds = np.arange(origin, max(times), 1.0)
    fractions = np.diff(np.interp(seconds, samples["time"], samples["steal"])) / CORE_COUNT / TICKS_PER_SECOND
    ages = np.array(times)[:, None] - seconds[1:]
    weights = np.exp(-np.abs(ages) / TIME_CONSTANT_SECONDS) * (ages >= 0)
    return weights @ fractions / weights.sum(1)


if __name__ == "__main__":
    run, arrays = Run(Path(sys.argv[1])), {}
    periods = [period for period in run.iterate_periods() if run.classify_period(*period[:2]) not in ("paced upload", "repair")]
    generations = sorted(dict(Counter(ranks[0]["generation"] for _, _, ranks, _ in periods).most_common(2)))
    stretches = [[period for period in periods if period[2][0]["generation"] == generation] for generation in generations]
    machines = sorted(set.intersection(*({entry["machine"] for entry in stretch[0][2].values()} for stretch in stretches)))
    assignments = [event for event in run.events if event["event"] == "assignment"]
    for name, stretch, assignment in zip(("first", "second"), stretches, (assignments[0], assignments[-1]), strict=True):
        rows = [{ranks[rank]["machine"]: seconds for rank, seconds in arrivals.items()} for _, _, ranks, arrivals in stretch]
        # The agents of a launch start about 2.5 s before its first assignment.
        times, origin = [assignment["time"], *(end_time for _, end_time, *_ in stretch)], assignment["time"] - 2.5
        steal = np.array([compute_steal_fractions(run.samples[machine], times, origin) for machine in machines]).T
        arrays[f"{name}_seconds"] = [[row[machine] for machine in machines] for row in rows]
        arrays[f"{name}_launch_steal"], arrays[f"{name}_steal"] = steal[0], steal[1:].round(3)
    np.savez_compressed(Path(__file__).with_name("trace.npz"), **{name: np.array(a, np.float16) for name, a in arrays.items()})
