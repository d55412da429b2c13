"""Splits a long run's lost time by cause, and compares it with the two-level formula.

Usage: python report_two_levels.py GATHERED_RESULTS OUTPUT_OF_BENCH_REPORT
"""

import json
import sys
from math import sqrt
from pathlib import Path
from statistics import fmean

from stepmark.bench.cost import select_quiet_periods
from stepmark.bench.recovery import group_starts
from stepmark.bench.report import round_metrics
from stepmark.bench.run_log import read_run_log

BASELINE_PERIODS = 6


def observe_losses(log, report):
    """Return the wall time and its lost seconds.

    Moves and replacements change the step time, so a step's useful time is that of the nearest
    quiet steps, in its own generation if that has any.
    """
    quiet = select_quiet_periods(log, log.compute_periods())
    begin_times = {(s.generation, s.step): s.time for s in sorted(log.starts, key=lambda s: s.time)}
    for step in log.steps:
        key = step.generation, step.step
        begin_times[key] = max(step.begin_time, begin_times.get(key, 0))
    generations = {step: generation for generation, step in sorted(begin_times)}
    causes = {fault.get("generation"): fault["kind"] for fault in report["faults"]}
    first_steps = {starts[0].generation: starts[0].step for starts in group_starts(log)}
    losses = dict.fromkeys([*causes.values(), "moves", "checkpoints and snapshots"], 0.0)
    for step in range(max(generations)):
        generation = generations[step]
        begin_time = begin_times[generation, step]
        candidates = [period for period in quiet if period.generation == generation] or quiet
        nearest = sorted(candidates, key=lambda period: abs(period.begin_time - begin_time))
        useful_seconds = fmean(period.seconds for period in nearest[:BASELINE_PERIODS])
        end_time = begin_times[generation, step + 1]
        losses["checkpoints and snapshots"] += end_time - begin_time - useful_seconds
        for later in (later for later, first in first_steps.items() if first == step + 1):
            losses[causes.get(later, "moves")] += begin_times[later, step + 1] - end_time
            end_time = begin_times[later, step + 1]
    return end_time - min(begin_times.values()), losses


def main(directory, report_path):
    log, report = read_run_log(directory), json.loads(report_path.read_text())
    wall_seconds, losses = observe_losses(log, report)
    faults = report["faults"]
    gap = wall_seconds / len(faults)
    share = fmean(fault["kind"] == "lose-machine" for fault in faults)
    cost, local_cost = (report[f"{n}_cost"]["raw"]["seconds"] for n in ("checkpoint", "snapshot"))
    terms = {
        "sqrt(2Cp/M)": sqrt(2 * cost * share / gap),
        "sqrt(2c(1-p)/M)": sqrt(2 * local_cost * (1 - share) / gap),
        "pL/M": share * report["commit_latency"]["median_seconds"] / gap,
        "R/M": fmean(fault["recovery_seconds"] for fault in faults) / gap,
    }
    summary = {"wall_seconds": wall_seconds, "M": gap, "p": share, "lost_seconds": losses}
    summary |= {"observed": sum(losses.values()) / wall_seconds, "formula": sum(terms.values())}
    print(json.dumps(round_metrics(summary | {"terms": terms}), indent=2))


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
