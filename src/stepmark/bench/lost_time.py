"""Lost time: projected from a run's figures, and as the run itself observed it."""

import math
import statistics
from collections.abc import Iterable
from typing import Any

from stepmark.bench.cost import Cycle
from stepmark.bench.run_log import Period
from stepmark.coordinator.checkpoint.intervals import LATENCY_FACTOR, MAX_CHECKPOINT_SECONDS

Report = dict[str, Any]
WARM_UP_STEPS = 3
MACHINE_LOSS_SHARES = (1.0, 0.25, 0.0)
PROCESS_KINDS = ("kill", "kill-worker", "kill-agent")
NOTICE_KINDS = ("notice", "notice-expired")
PREEMPTIBLE_GAP_SECONDS = {"machine": 3600.0, "process": 7200.0, "notice": 7200.0}
"""One interruption in 30 minutes: half lose a machine, a quarter a process, a quarter warn."""


def project_lost_time(report: Report, seconds_between_failures: float) -> Report:
    """sqrt(2C/M) + (L+R)/M. Noise may put C below the pause, which is its lower bound."""
    recovery = _compute_fixed_seconds(_select_interruptions(report, from_memory=False))
    pause = report["pause"]["median_seconds"]

    def compute_interval(cost: float) -> float:
        return math.sqrt(2 * max(cost, pause) * seconds_between_failures)

    def compute_fraction(cost: float) -> float:
        interval = compute_interval(cost)
        latency = compute_effective_latency(report, interval)
        return (interval + latency + (recovery or 0)) / seconds_between_failures

    raw_interval = compute_interval(report["checkpoint_cost"]["raw"]["seconds"])
    projection: Report = {
        "seconds_between_failures": seconds_between_failures,
        "effective_latency_seconds": compute_effective_latency(report, raw_interval),
        "recovery_seconds": recovery,
        "includes_recovery": recovery is not None,
        "by_machine_loss_share": report["snapshot_cost"]
        and _project_two_levels(report, seconds_between_failures),
        "preemptible_fleet": _project_preemptible_fleet(report),
    }
    for name in ("raw", "replayed", "drift_corrected"):
        cost = report["checkpoint_cost"][name]
        projection[name] = {
            "fraction": compute_fraction(cost["seconds"]),
            "interval_95": cost["interval_95"] and list(map(compute_fraction, cost["interval_95"])),
            "checkpoint_seconds": compute_interval(cost["seconds"]),
        }
    return projection


def compute_effective_latency(report: Report, interval_seconds: float) -> float:
    """Return the time until a lost machine no longer discards a snapshot, plus what that costs.

    A fault between that time and the commit makes the recovery finish the attempt.
    """
    latencies = report["commit_latency"]
    latency: float = latencies["mean_seconds"]
    durable, finish = latencies["part_durable_seconds"], latencies["finish_seconds"]
    if durable is None or finish is None:
        return latency
    finishing_share = min(1.0, (latency - durable) / interval_seconds)
    return min(latency, float(durable + finishing_share * finish))


def observe_lost_time(report: Report, periods: list[Period], cycles: list[Cycle]) -> Report:
    """Compare this run's lost time with the formula's, for its own intervals and faults."""
    first = next(period for period in periods if period.step >= WARM_UP_STEPS - 1)
    wall_seconds = periods[-1].end_time - first.end_time
    step_seconds = report["step"]["mean_seconds"]
    interval = statistics.fmean(cycle.seconds for cycle in cycles)
    local_count = statistics.fmean(cycle.local_count for cycle in cycles)
    local_interval = interval / (1 + local_count)
    losses = [entry["lost_seconds"] for entry in _select_notices(report)]
    for is_process, rollback_seconds in (
        (False, interval / 2 + compute_effective_latency(report, interval)),
        (True, local_interval / 2 + step_seconds),
    ):
        selected = [
            entry
            for entry in report["interruptions"]
            if entry["kind"] not in NOTICE_KINDS
            and is_process == (local_count > 0 and entry["kind"] in PROCESS_KINDS)
        ]
        losses += [rollback_seconds + (_compute_fixed_seconds(selected) or 0)] * len(selected)
    failure_fraction = sum(losses) / wall_seconds
    local_cost = report["snapshot_cost"]["raw"]["seconds"] if report["snapshot_cost"] else 0.0
    cycle_cost = report["checkpoint_cost"]["raw"]["seconds"] + local_count * local_cost
    observed_seconds = sum(entry["lost_seconds"] for entry in report["interruptions"])
    return {
        "wall_seconds": wall_seconds,
        "recoveries": len(losses),
        "checkpoint_seconds": interval,
        "snapshot_seconds": local_interval if local_count else None,
        "measured_fraction": 1 - (periods[-1].step - first.step) * step_seconds / wall_seconds,
        "measured_interruption_fraction": observed_seconds / wall_seconds,
        # Only the time that failures do not take pays for checkpoints that count.
        "predicted_fraction": failure_fraction + (1 - failure_fraction) * cycle_cost / interval,
        "predicted_interruption_fraction": failure_fraction,
        "later_delay_seconds": _measure_later_delay(report, periods, cycles),
    }


def _measure_later_delay(
    report: Report, periods: list[Period], cycles: list[Cycle]
) -> float | None:
    """Return what each interruption added to the steps after it, as by repairs or set-ups.

    The reference is the mean step before the first fault, with its share of the checkpoints.
    """
    interruptions = report["interruptions"]
    fault_time = interruptions[0]["time"] if interruptions else -math.inf
    earlier = [cycle for cycle in cycles if cycle.commit["time"] < fault_time]
    if not earlier:
        return None
    step_seconds = sum(c.seconds for c in earlier) / sum(c.step_count for c in earlier)
    last = next(period for period in reversed(periods) if period.end_time <= fault_time)
    useful_seconds = (periods[-1].step - last.step) * step_seconds
    lost_seconds: float = sum(entry["lost_seconds"] for entry in interruptions)
    delay = periods[-1].end_time - last.end_time - useful_seconds - lost_seconds
    return delay / len(interruptions)


def _select_interruptions(report: Report, from_memory: bool) -> list[Report]:
    entries = (entry for entry in report["interruptions"] if entry["kind"] not in NOTICE_KINDS)
    return [entry for entry in entries if entry["from_memory"] == from_memory]


def _select_notices(report: Report) -> list[Report]:
    return [entry for entry in report["interruptions"] if entry["kind"] in NOTICE_KINDS]


def _compute_fixed_seconds(interruptions: Iterable[Report]) -> float | None:
    """Return the mean cost apart from the rollback and from what the effective L counts."""
    values = [
        entry["fixed_seconds"] - entry["finish_seconds"]
        for entry in interruptions
        if entry["fixed_seconds"] is not None
    ]
    return statistics.fmean(values) if values else None


def _compute_level_fraction(report: Report, is_local: bool, gap: float, fixed: float) -> float:
    """A level loses C/T + (T/2 + L + R)/gap at its best T, for the failures that it serves.

    Noise may put a raw cost too low, so the mean rank's own delay is used where that is higher.
    """
    measured = report["snapshot_cost" if is_local else "checkpoint_cost"]
    costs = (measured[kind]["seconds"] for kind in ("raw", "mean_rank"))
    cost: float = max(report["pause"]["median_seconds"], *costs)
    interval = math.sqrt(2 * cost * gap)
    latency: float = report["step"]["mean_seconds"]
    if not is_local:
        minimum = LATENCY_FACTOR * report["commit_latency"]["mean_seconds"]
        interval = min(max(interval, minimum), MAX_CHECKPOINT_SECONDS)
        latency = compute_effective_latency(report, interval)
    return cost / interval + ((interval / 2 + latency + fixed) / gap if gap < math.inf else 0.0)


def _project_two_levels(report: Report, seconds_between_failures: float) -> dict[str, float]:
    def compute_fraction(is_local: bool, share: float) -> float:
        fixed = _compute_fixed_seconds(_select_interruptions(report, is_local)) or 0.0
        gap = seconds_between_failures / share if share else math.inf
        return _compute_level_fraction(report, is_local, gap, fixed)

    return {
        f"{share:g}": compute_fraction(False, share) + compute_fraction(True, 1 - share)
        for share in MACHINE_LOSS_SHARES
    }


def _project_preemptible_fleet(report: Report) -> Report | None:
    """Return None unless the run had each kind of interruption. Their costs include the set-up."""
    gaps, notices = PREEMPTIBLE_GAP_SECONDS, _select_notices(report)
    failures = [
        entry
        for entry in report["interruptions"]
        if entry["kind"] not in NOTICE_KINDS and entry["fixed_seconds"] is not None
    ]
    deaths = [entry for entry in failures if entry["kind"] in PROCESS_KINDS]
    machine = _compute_fixed_seconds(entry for entry in failures if entry not in deaths)
    process = _compute_fixed_seconds([entry for entry in deaths if entry["from_memory"]] or deaths)
    if machine is None or process is None or not notices:
        return None
    if report["snapshot_cost"] and any(entry["from_memory"] for entry in deaths):
        parts = {
            "machine": _compute_level_fraction(report, False, gaps["machine"], machine),
            "process": _compute_level_fraction(report, True, gaps["process"], process),
        }
    else:  # Checkpoints serve both kinds.
        gap = 1 / (1 / gaps["machine"] + 1 / gaps["process"])
        fixed = gap * (machine / gaps["machine"] + process / gaps["process"])
        parts = {"machine_and_process": _compute_level_fraction(report, False, gap, fixed)}
    parts["notice"] = statistics.fmean(entry["lost_seconds"] for entry in notices) / gaps["notice"]
    delay = report["observed_lost_time"]["later_delay_seconds"]
    later_fraction = delay and max(0.0, delay) * sum(1 / gap for gap in gaps.values())
    return {"fraction": sum(parts.values()), "parts": parts, "later_delay_fraction": later_fraction}
