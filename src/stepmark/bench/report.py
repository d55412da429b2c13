"""Turns the log and the output of a run into the benchmark's JSON object."""

import operator
import statistics
from collections import defaultdict
from collections.abc import Iterable
from typing import Any

import msgspec

from stepmark.bench.cost import (
    DURATIONS,
    Cycle,
    count_required_samples,
    estimate_mean,
    find_cycles,
    find_local_cycles,
    select_measured_commits,
    select_quiet_periods,
)
from stepmark.bench.interruptions import describe_interruptions, summarize_interruptions
from stepmark.bench.lost_time import WARM_UP_STEPS, Report, observe_lost_time, project_lost_time
from stepmark.bench.model import compute_expected_output, describe_difference
from stepmark.bench.recovery import describe_fault, group_starts
from stepmark.bench.replay import compute_replayed_delays
from stepmark.bench.run_log import Period, RunLog
from stepmark.bench.timing import StartTiming

MINIMUM_CPU_SHARE = 0.8
"""If quiet steps get less of a core than this, other programs oversubscribe the machine."""


def create_report(
    log: RunLog, output: bytes, seconds_between_failures: float, start_time: float | None
) -> Report:
    """start_time is when the processes were started. A figure without data is None."""
    spec, world_size = log.starts[0].spec, log.starts[0].world_size
    difference = describe_difference(output, compute_expected_output(spec, world_size))
    verdict = {"correct": difference is None, "difference": difference}
    return verdict | summarize_log(log, seconds_between_failures, start_time)


def summarize_log(
    log: RunLog, seconds_between_failures: float, start_time: float | None = None
) -> Report:
    """Return the figures of any job that writes timing files."""
    spec, world_size = log.starts[0].spec, log.starts[0].world_size
    generations, periods = group_starts(log), log.compute_periods()
    cycles = find_cycles(log, periods)
    steps = _summarize_steps(log, periods, cycles)
    is_control_plane = (
        spec.control_plane_sleep_seconds > 0
        or _is_oversubscribed(generations[0])
        or (steps["without_checkpoints"] and steps["work_cpu_share"] < MINIMUM_CPU_SHARE)
    )
    faults = [describe_fault(log, periods, fault) for fault in log.faults]
    interruptions = describe_interruptions(log, faults, steps["mean_seconds"] or 0.0)
    report: Report = {
        "label": "control-plane" if is_control_plane else "measured",
        "workers": world_size,
        "ranks_observed": len({step.rank for step in log.steps}),
        "job": msgspec.to_builtins(spec),
        "generations": len(generations),
        "commits": len(log.select_events("commit")),
        "aborts": len(log.select_events("abort")),
        "failures": [event["message"] for event in log.select_events("failure")],
        "cold_start_seconds": start_time and max(s.time for s in generations[0]) - start_time,
        "step": steps,
        **_summarize_checkpoints(log),
        "checkpoint_cost": summarize_cost(cycles),
        "snapshot_cost": summarize_cost(find_local_cycles(log, periods)),
        "step_time_to_median_work": _compare_with_median_work(log, periods),
        "faults": faults,
        "interruptions": interruptions,
        "interruptions_by_kind": summarize_interruptions(interruptions),
        "peak_slot_memory_bytes": max(
            (step.peak_rss_bytes + step.agent_peak_bytes for step in log.steps), default=None
        ),
        "coordinator_cpu_cores": None,
        "projected_lost_time": None,
        "observed_lost_time": None,
    }
    if cycles and not is_control_plane:
        report["observed_lost_time"] = observe_lost_time(report, periods, cycles)
        report["projected_lost_time"] = project_lost_time(report, seconds_between_failures)
    return report


def round_metrics(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: round_metrics(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [round_metrics(item) for item in value]
    return round(value, 6) if isinstance(value, float) else value


def _compute_median(values: Iterable[float]) -> float | None:
    values = list(values)
    return statistics.median(values) if values else None


def _compute_mean(values: Iterable[float]) -> float | None:
    values = list(values)
    return statistics.fmean(values) if values else None


def _is_oversubscribed(starts: list[StartTiming]) -> bool:
    hosts: dict[str, list[list[int]]] = defaultdict(list)
    for start in starts:
        hosts[start.host].append(start.cores)
    return any(len(ranks) > len(set().union(*ranks)) for ranks in hosts.values())


def _summarize_steps(log: RunLog, periods: list[Period], cycles: list[Cycle]) -> Report:
    """Describe the quiet steps, or all steps after the warm-up if there are no cycles."""
    quiet = [period for cycle in cycles for period in cycle.quiet]
    selected = quiet or [period for period in periods if period.step >= WARM_UP_STEPS]
    # The last rank to arrive waits for no other, so its time is the exchange itself.
    exchanges = [min(step.exchange_seconds for step in period.ranks) for period in selected]
    steps = [step for period in selected for step in period.ranks]
    library_seconds = sum(exchanges) + sum(
        statistics.fmean(step.between_seconds for step in period.ranks) for period in selected
    )
    total_seconds = sum(period.seconds for period in selected)
    has_checkpoints = any(not commit["held"] for commit in log.select_events("commit"))
    is_quiet = bool(quiet) or (bool(selected) and not has_checkpoints)
    return {
        "samples": len(selected),
        "without_checkpoints": is_quiet,
        "seconds": _compute_median(period.seconds for period in selected),
        "mean_seconds": _compute_mean(period.seconds for period in selected),
        "work_seconds": _compute_median(step.work_seconds for step in steps),
        "work_cpu_share": _compute_median(
            step.work_cpu_seconds / max(step.work_seconds, 1e-9) for step in steps
        ),
        "slowest_work_cpu_seconds": _compute_median(p.work_cpu_seconds for p in selected),
        "update_seconds": _compute_median(s.end_time - s.exchange_end_time for s in steps),
        "exchange_seconds": _compute_median(exchanges),
        "exchange_with_wait_seconds": _compute_median(step.exchange_seconds for step in steps),
        "between_seconds": _compute_median(step.between_seconds for step in steps),
        "library_fraction": library_seconds / total_seconds if is_quiet else None,
    }


def _compare_with_median_work(log: RunLog, periods: list[Period]) -> dict[str, float]:
    """Return, by generation, a quiet step's time over the median rank's outside the exchange."""
    ratios: dict[str, list[float]] = defaultdict(list)
    for period in select_quiet_periods(log, periods):
        work = (step.end_time - step.begin_time - step.exchange_seconds for step in period.ranks)
        ratios[str(period.generation)].append(period.seconds / statistics.median(work))
    return {generation: statistics.fmean(values) for generation, values in ratios.items()}


def _summarize_checkpoints(log: RunLog) -> Report:
    all_commits, commits = log.select_events("commit"), select_measured_commits(log)

    def compute_median(name: str) -> float | None:
        return _compute_median(commit[name] for commit in commits)

    def compute_nonzero_median(name: str) -> float | None:
        """The first snapshot of a generation reports no digest pause."""
        return _compute_median(commit[name] for commit in commits if commit.get(name))

    pause, copy = compute_median("pause_seconds"), _compute_median(c.seconds for c in log.copies)
    part_bytes, sent_bytes = compute_median("part_bytes"), compute_median("sent_bytes")
    latencies = [commit["commit_latency_seconds"] for commit in commits]
    # Ranks wait for a held commit too, and it sends every byte, so it bounds a finishing one.
    finished = [commit for commit in all_commits if commit.get("adopted")]
    finished = finished or [commit for commit in all_commits if commit["held"]]
    return {
        "pause": {
            "median_seconds": pause,
            "slowest_rank_seconds": compute_median("max_pause_seconds"),
            "max_seconds": max((commit["max_pause_seconds"] for commit in commits), default=None),
            "plain_copy_seconds": copy,
            "ratio_to_plain_copy": pause and copy and pause / copy,
        },
        "digest_pause": {
            "median_seconds": compute_nonzero_median("digest_pause_seconds"),
            "slowest_rank_seconds": compute_nonzero_median("max_digest_pause_seconds"),
        },
        "commit_latency": {
            "samples": len(latencies),
            "median_seconds": _compute_median(latencies),
            "mean_seconds": _compute_mean(latencies),
            "max_seconds": max(latencies, default=None),
            "part_durable_seconds": _compute_mean(
                commit.get("mean_part_durable_seconds") or commit["commit_latency_seconds"]
                for commit in commits
            ),
            "finish_seconds": _compute_mean(c["commit_latency_seconds"] for c in finished),
        },
        "bytes": {
            "state_per_checkpoint": part_bytes,
            "wire_per_checkpoint": sent_bytes,
            "disk_per_checkpoint": compute_median("stored_bytes"),
            "wire_ratio_to_state": sent_bytes and part_bytes and sent_bytes / part_bytes,
            "wire_per_run": sum(commit["sent_bytes"] for commit in all_commits),
            "disk_per_run": sum(commit["stored_bytes"] for commit in all_commits),
        },
    }


def summarize_cost(cycles: list[Cycle]) -> Report | None:
    if not cycles:
        return None
    samples = {name: [cycle.compute_delay(name) for cycle in cycles] for name in DURATIONS}
    samples["replayed"] = compute_replayed_delays(cycles)
    samples["unexplained"] = list(map(operator.sub, samples["raw"], samples["replayed"]))
    summary: Report = {"samples": len(cycles)}
    for name, delays in samples.items():
        mean, interval = estimate_mean(delays)
        summary[name] = {
            "seconds": mean,
            "interval_95": interval,
            "required_samples": count_required_samples(delays) if interval else None,
            "delays": delays,
        }
    return summary
