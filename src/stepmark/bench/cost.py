"""Measures C, the whole delay that a checkpoint causes, within one run."""

import math
import statistics
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from itertools import pairwise

from stepmark.bench.run_log import Event, Period, RunLog

WARM_UP_CHECKPOINTS = 3
"""These allocate the two snapshot buffers and the fragment files that later ones reuse."""
TAIL_STEP_FRACTION = 0.25
"""Garbage collection follows a commit, so this much of a step after it is not quiet either."""
SNAPSHOT_PERIODS = 2
"""The copy falls into the period after a boundary, and the reference digests into the next."""
BASELINE_PERIODS = 4
TARGET_MARGIN_SECONDS = 0.15
DURATIONS: dict[str, Callable[[Period], float]] = {
    "raw": lambda period: period.seconds,
    "drift_corrected": lambda period: period.seconds - period.work_cpu_seconds,
    "mean_rank": lambda p: p.seconds - statistics.fmean(step.exchange_seconds for step in p.ranks),
    "exchange": lambda period: min(step.exchange_seconds for step in period.ranks),
}
_T_QUANTILES = (12.706, 4.303, 3.182, 2.776, 2.571, 2.447, 2.365, 2.306, 2.262)


@dataclass(frozen=True)
class Cycle:
    """One checkpoint's steps: those that overlap it, and the quiet ones until the next."""

    commit: Event
    busy: list[Period]
    quiet: list[Period]
    baseline: list[Period]
    """The quiet steps on both sides that are nearer to these busy steps than to others."""
    seconds: float = 0.0
    local_count: int = 0
    """Of the local snapshots until the next checkpoint."""
    overlapping_count: float = 0.0
    """Of the local snapshots in the busy steps. Each adds the mean delay of local_cycles."""
    local_cycles: Sequence["Cycle"] = ()
    previous_step: int = 0
    """Of the previous checkpoint."""
    step_count: int = 0

    def compute_delay(self, kind: str) -> float:
        busy, quiet = (
            list(map(DURATIONS[kind], periods)) for periods in (self.busy, self.baseline)
        )
        return sum(busy) - len(busy) * statistics.fmean(quiet) - self.compute_local_delay(kind)

    def compute_local_delay(self, kind: str) -> float:
        delays = [cycle.compute_delay(kind) for cycle in self.local_cycles]
        return self.overlapping_count * statistics.fmean(delays or [0.0])


def estimate_mean(samples: Sequence[float]) -> tuple[float, tuple[float, float] | None]:
    """Return the mean, and its 95% Student's t interval if there are at least 2 samples."""
    mean, degrees_of_freedom = statistics.fmean(samples), len(samples) - 1
    if not degrees_of_freedom:
        return mean, None
    if degrees_of_freedom <= len(_T_QUANTILES):
        quantile = _T_QUANTILES[degrees_of_freedom - 1]
    else:  # The Cornish-Fisher expansion, which is within 0.003 from here on.
        quantile = 1.96 + 2.372 / degrees_of_freedom + 2.823 / degrees_of_freedom**2
    margin = quantile * statistics.stdev(samples) / math.sqrt(len(samples))
    return mean, (mean - margin, mean + margin)


def count_required_samples(samples: Sequence[float]) -> int:
    """Return how many such samples give a 95% interval of TARGET_MARGIN_SECONDS on each side."""
    return 2 + math.ceil((1.96 * statistics.stdev(samples) / TARGET_MARGIN_SECONDS) ** 2)


def select_measured_commits(log: RunLog) -> list[Event]:
    """Omit the warm-up, and the commits of recoveries and of the end, which no step overlaps."""
    commits = [commit for commit in log.select_events("commit") if _overlaps_steps(commit)]
    return commits[WARM_UP_CHECKPOINTS:]


def _overlaps_steps(commit: Event) -> bool:
    return not (commit["held"] or commit.get("on_demand"))


def find_cycles(log: RunLog, periods: list[Period]) -> list[Cycle]:
    """Return the measured cycles that no fault or abort touches; none if no step is quiet.

    A cycle counts only if the next checkpoint committed too: without that event, the log does
    not show which of the later steps overlap an attempt. One without a quiet step does count,
    because omitting the slowest checkpoints would make C too low.
    """
    measured = select_measured_commits(log)
    excluded_times = [fault.time for fault in log.faults]
    excluded_times += [event["time"] for event in log.select_events("abort")]
    by_step = {(period.generation, period.step): period for period in periods}
    local_keys, local_cycles = _list_local_keys(log), find_local_cycles(log, periods)
    cycles, commits = [], log.select_events("commit")
    for index, (commit, following) in enumerate(pairwise(commits)):
        keys = [(commit["generation"], step) for step in range(commit["step"], following["step"])]
        if commit not in measured or following["generation"] != commit["generation"]:
            continue
        members = [by_step[key] for key in keys if key in by_step]
        if not members or len(members) != len(keys):
            continue
        if following["held"] and commit["time"] > members[-1].end_time:
            continue  # The steps ended before the upload, so they show only a part of its cost.
        if any(members[0].begin_time <= time <= members[-1].end_time for time in excluded_times):
            continue
        quiet_time = commit["time"] + TAIL_STEP_FRACTION * members[-1].seconds
        busy_count = max(
            SNAPSHOT_PERIODS, sum(period.begin_time < quiet_time for period in members)
        )
        quiet = [p for p in members[busy_count:] if (p.generation, p.step) not in local_keys]
        seconds = sum(period.seconds for period in members)
        local_count = sum(
            (e["generation"], e["step"]) in keys for e in log.select_events("snapshot")
        )
        cycle = Cycle(commit, members[:busy_count], quiet, quiet, seconds, local_count)
        previous_step = commits[index - 1]["step"] if index else 0
        cycle = replace(cycle, previous_step=previous_step, step_count=len(members))
        if count := len(local_keys.intersection(keys[:busy_count])) / SNAPSHOT_PERIODS:
            cycle = replace(cycle, overlapping_count=count, local_cycles=local_cycles)
        cycles.append(cycle)
    return _add_baselines(cycles, select_quiet_periods(log, periods))


def _add_baselines(cycles: list[Cycle], quiet: list[Period]) -> list[Cycle]:
    """Steps on both sides cancel a linear drift, and disjoint baselines keep samples independent.

    A gap counts for the cycles that it adjoins. A cycle that gets no step borrows a baseline.
    """
    by_step = {(period.generation, period.step): period for period in quiet}
    by_step |= {(p.generation, p.step): p for cycle in cycles for p in cycle.quiet}
    nearest: dict[tuple[int, int], tuple[int, int]] = {}
    for index, cycle in enumerate(cycles):
        first, last = cycle.busy[0], cycle.busy[-1]
        earlier = [
            period
            for period in by_step.values()
            if period.generation == first.generation
            and cycle.previous_step <= period.step < first.step
        ]
        for period in earlier + cycle.quiet:
            key = period.generation, period.step
            candidate = max(first.step - period.step, period.step - last.step), index
            nearest[key] = min(candidate, nearest.get(key, candidate))
    baselines: dict[int, list[Period]] = defaultdict(list)
    for key, (_, index) in sorted(nearest.items()):
        baselines[index].append(by_step[key])
    return [
        replace(cycle, baseline=baselines[min(baselines, key=lambda other: abs(other - index))])
        for index, cycle in enumerate(cycles if baselines else ())
    ]


def select_quiet_periods(log: RunLog, periods: list[Period]) -> list[Period]:
    """Return those between two snapshots of a generation that overlap neither, nor a fault."""
    events = [event for event in log.events if event["event"] in ("commit", "snapshot", "abort")]
    quiet, local_keys = [], _list_local_keys(log)
    for event, following in pairwise(e for e in events if not e.get("during_upload")):
        if "abort" not in (event["event"], following["event"]):
            quiet += [
                period
                for period in periods
                if event["generation"] == period.generation == following["generation"]
                and event["step"] + SNAPSHOT_PERIODS <= period.step < following["step"]
                and period.begin_time >= event["time"] + TAIL_STEP_FRACTION * period.seconds
                and (period.generation, period.step) not in local_keys
                and not any(period.begin_time <= f.time <= period.end_time for f in log.faults)
            ]
    return quiet


def find_local_cycles(log: RunLog, periods: list[Period]) -> list[Cycle]:
    """Compare each local snapshot after the warm-up with the nearest quiet periods.

    One that falls into an upload is compared with the other periods of that upload instead.
    """
    quiet, cycles = select_quiet_periods(log, periods), []
    by_step = {(period.generation, period.step): period for period in periods}
    excluded_times = [fault.time for fault in log.faults]
    excluded_times += [commit["time"] for commit in log.select_events("commit")]
    for event in log.select_events("snapshot")[WARM_UP_CHECKPOINTS:]:
        generation, step = event["generation"], event["step"]
        keys = [(generation, step + offset) for offset in range(SNAPSHOT_PERIODS)]
        busy = [by_step[key] for key in keys if key in by_step]
        is_overlapping = event.get("during_upload")
        candidates = _select_upload_periods(log, periods, event) if is_overlapping else quiet
        distances = {abs(p.step - step - 0.4): p for p in candidates if p.generation == generation}
        baseline = [distances[distance] for distance in sorted(distances)[:BASELINE_PERIODS]]
        has_excluded_event = any(
            p.begin_time <= time <= p.end_time for p in busy for time in excluded_times
        )
        if baseline and len(busy) == len(keys) and not has_excluded_event:
            cycles.append(Cycle(event, busy, baseline, baseline))
    return cycles


def _select_upload_periods(log: RunLog, periods: list[Period], event: Event) -> list[Period]:
    """Return those without a snapshot in the upload that event overlaps, if it has committed."""
    local_keys = _list_local_keys(log)
    return [
        period
        for commit in log.select_events("commit")
        if commit["step"] < event["step"] and commit["time"] > event["time"]
        for period in periods
        if commit["generation"] == period.generation
        and period.step >= commit["step"] + SNAPSHOT_PERIODS
        and period.end_time <= commit["time"]
        and (period.generation, period.step) not in local_keys
    ]


def _list_local_keys(log: RunLog) -> set[tuple[int, int]]:
    return {
        (event["generation"], event["step"] + offset)
        for event in log.select_events("snapshot")
        for offset in range(SNAPSHOT_PERIODS)
    }
