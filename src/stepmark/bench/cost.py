"""Measures C, the whole delay that a checkpoint causes, within one run."""

import math
import statistics
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import pairwise

from stepmark.bench.run_log import Event, Period, RunLog

WARM_UP_CHECKPOINTS = 3
"""These allocate the two snapshot buffers and the fragment files that later ones reuse."""
TAIL_STEP_FRACTION = 0.25
"""Garbage collection follows a commit, so this much of a step after it is not quiet either."""
_T_QUANTILES = (12.706, 4.303, 3.182, 2.776, 2.571, 2.447, 2.365, 2.306, 2.262)


@dataclass(frozen=True)
class Cycle:
    """One checkpoint's steps: those that overlap it, and the quiet ones until the next."""

    commit: Event
    busy: list[Period]
    quiet: list[Period]
    baseline: list[Period]
    """The quiet steps, or those of the nearest cycle that has any."""

    def compute_delay(self, correct_drift: bool) -> float:
        busy, quiet = (
            [period.seconds - correct_drift * period.work_cpu_seconds for period in periods]
            for periods in (self.busy, self.baseline)
        )
        return sum(busy) - len(busy) * statistics.fmean(quiet)


def estimate_mean(samples: Sequence[float]) -> tuple[float, tuple[float, float] | None]:
    """Return the mean, and its 95% Student's t interval if there are at least 2 samples."""
    mean, freedom = statistics.fmean(samples), len(samples) - 1
    if not freedom:
        return mean, None
    if freedom <= len(_T_QUANTILES):
        quantile = _T_QUANTILES[freedom - 1]
    else:  # The Cornish-Fisher expansion, which is within 0.003 from here on.
        quantile = 1.96 + 2.372 / freedom + 2.823 / freedom**2
    margin = quantile * statistics.stdev(samples) / math.sqrt(len(samples))
    return mean, (mean - margin, mean + margin)


def select_measured_commits(log: RunLog) -> list[Event]:
    """Omit the warm-up, and the final checkpoint, which no step overlaps."""
    commits = [commit for commit in log.select_events("commit") if not commit["held"]]
    return commits[WARM_UP_CHECKPOINTS:]


def find_cycles(log: RunLog, periods: list[Period]) -> list[Cycle]:
    """Return the measured cycles that no fault or abort touches; none if no step is quiet.

    A cycle counts only if the next checkpoint committed too: without that event, the log does
    not show which of the later steps overlap an attempt. One without a quiet step does count,
    because omitting the slowest checkpoints would make C too low.
    """
    measured = select_measured_commits(log)
    disturbances = [fault.time for fault in log.faults]
    disturbances += [event["time"] for event in log.select_events("abort")]
    by_step = {(period.generation, period.step): period for period in periods}
    cycles = []
    for commit, following in pairwise(log.select_events("commit")):
        keys = [(commit["generation"], step) for step in range(commit["step"], following["step"])]
        if commit not in measured or following["generation"] != commit["generation"]:
            continue
        members = [by_step[key] for key in keys if key in by_step]
        if not members or len(members) != len(keys):
            continue
        if any(members[0].begin_time <= time <= members[-1].end_time for time in disturbances):
            continue
        quiet_time = commit["time"] + TAIL_STEP_FRACTION * members[-1].seconds
        busy_count = max(1, sum(period.begin_time < quiet_time for period in members))
        quiet = members[busy_count:]
        cycles.append(Cycle(commit, members[:busy_count], quiet, quiet))
    sources = [cycle for cycle in cycles if cycle.quiet]

    def add_baseline(cycle: Cycle) -> Cycle:
        nearest = min(sources, key=lambda other: abs(other.commit["time"] - cycle.commit["time"]))
        return replace(cycle, baseline=nearest.quiet)

    return list(map(add_baseline, cycles)) if sources else []
