"""Lost time: projected from a run's figures, and as the run itself observed it."""

import math
import statistics
from typing import Any

from stepmark.bench.cost import Cycle
from stepmark.bench.run_log import Period
from stepmark.coordinator.checkpoint.intervals import MAX_CHECKPOINT_SECONDS

Report = dict[str, Any]
WARM_UP_STEPS = 3
MACHINE_LOSS_SHARES = (1.0, 0.25, 0.0)


def project_lost_time(report: Report, seconds_between_failures: float) -> Report:
    """sqrt(2C/M) + (L+R)/M. Noise may put C below the pause, which is its lower bound."""
    recoveries = _list_recovery_seconds(report, from_memory=False)
    recovery = statistics.fmean(recoveries) if recoveries else None
    latency, pause = report["commit_latency"]["median_seconds"], report["pause"]["median_seconds"]

    def compute_fraction(cost: float) -> float:
        failure_fraction = float(latency + (recovery or 0)) / seconds_between_failures
        return math.sqrt(2 * max(cost, pause) / seconds_between_failures) + failure_fraction

    projection: Report = {
        "seconds_between_failures": seconds_between_failures,
        "recovery_seconds": recovery,
        "includes_recovery": recovery is not None,
        "by_machine_loss_share": report["snapshot_cost"]
        and _project_two_levels(report, seconds_between_failures),
    }
    for name in ("raw", "replayed", "drift_corrected"):
        cost = report["checkpoint_cost"][name]
        projection[name] = {
            "fraction": compute_fraction(cost["seconds"]),
            "interval_95": cost["interval_95"] and list(map(compute_fraction, cost["interval_95"])),
            "checkpoint_seconds": math.sqrt(
                2 * max(cost["seconds"], pause) * seconds_between_failures
            ),
        }
    return projection


def observe_lost_time(report: Report, periods: list[Period], cycles: list[Cycle]) -> Report:
    """Compare this run's lost time with the formula's, for its own intervals and faults."""
    first = next(period for period in periods if period.step >= WARM_UP_STEPS - 1)
    wall_seconds = periods[-1].end_time - first.end_time
    step_seconds = statistics.fmean(period.seconds for cycle in cycles for period in cycle.quiet)
    interval = statistics.fmean(cycle.seconds for cycle in cycles)
    local_count = statistics.fmean(cycle.local_count for cycle in cycles)
    local_interval = interval / (1 + local_count)
    rollback_seconds = {
        False: interval / 2 + report["commit_latency"]["median_seconds"],
        True: local_interval / 2 + step_seconds,
    }
    losses = [
        seconds + recovery
        for from_memory, seconds in rollback_seconds.items()
        for recovery in _list_recovery_seconds(report, from_memory)
    ]
    failure_fraction = sum(losses) / wall_seconds
    local_cost = report["snapshot_cost"]["raw"]["seconds"] if report["snapshot_cost"] else 0.0
    cycle_cost = report["checkpoint_cost"]["raw"]["seconds"] + local_count * local_cost
    return {
        "wall_seconds": wall_seconds,
        "recoveries": len(losses),
        "checkpoint_seconds": interval,
        "snapshot_seconds": local_interval if local_count else None,
        "measured_fraction": 1 - (periods[-1].step - first.step) * step_seconds / wall_seconds,
        # Only the time that failures do not take pays for checkpoints that count.
        "predicted_fraction": failure_fraction + (1 - failure_fraction) * cycle_cost / interval,
    }


def _list_recovery_seconds(report: Report, from_memory: bool) -> list[float]:
    recovered = (fault for fault in report["faults"] if fault["recovery_seconds"])
    return [fault["recovery_seconds"] for fault in recovered if fault["from_memory"] == from_memory]


def _project_two_levels(report: Report, seconds_between_failures: float) -> dict[str, float]:
    """Each level loses C/T + p (T/2 + L + R)/M at its best T, for its share p of the failures.

    Noise may put a raw cost too low, so the mean rank's own delay is used where that is higher.
    """

    def compute_fraction(name: str, share: float, latency: float, from_memory: bool) -> float:
        costs = (report[name][kind]["seconds"] for kind in ("raw", "mean_rank"))
        cost: float = max(report["pause"]["median_seconds"], *costs)
        interval = math.sqrt(2 * cost * seconds_between_failures / share) if share else math.inf
        if not from_memory:
            interval = min(interval, MAX_CHECKPOINT_SECONDS)
        recovery = statistics.fmean(_list_recovery_seconds(report, from_memory) or [0.0])
        failure_seconds = share and share * (interval / 2 + latency + recovery)
        return cost / interval + failure_seconds / seconds_between_failures

    latency, step_seconds = report["commit_latency"]["median_seconds"], report["step"]["seconds"]
    return {
        f"{share:g}": compute_fraction("checkpoint_cost", share, latency, False)
        + compute_fraction("snapshot_cost", 1 - share, step_seconds, True)
        for share in MACHINE_LOSS_SHARES
    }
