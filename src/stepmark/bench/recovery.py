"""Measures R, the time from a fault until all ranks begin a step."""

from collections import defaultdict
from typing import Any

from stepmark.bench.run_log import Period, RunLog
from stepmark.bench.timing import Fault, StartTiming


def group_starts(log: RunLog) -> list[list[StartTiming]]:
    """Return the ranks' first steps, grouped by generation, oldest first."""
    groups: dict[int, list[StartTiming]] = defaultdict(list)
    for start in log.starts:
        groups[start.generation].append(start)
    return [groups[generation] for generation in sorted(groups)]


def describe_fault(log: RunLog, periods: list[Period], fault: Fault) -> dict[str, Any]:
    """recovery_seconds is None if the job went on without a new generation."""
    starts = next((g for g in group_starts(log) if min(s.time for s in g) > fault.time), [])
    resume_time = max((start.time for start in starts), default=float("inf"))
    next_time = min((f.time for f in log.faults if f.time > fault.time), default=float("inf"))
    result = {"kind": fault.kind, "rank": fault.rank, "time": fault.time, "recovery_seconds": None}
    later = [period for period in periods if fault.time < period.end_time < next_time]
    if not starts or (next_time < resume_time and len(later) > 1):
        return result | {"longest_step_seconds": max((p.seconds for p in later), default=None)}
    generation, step = starts[0].generation, starts[0].step
    failures = [e for e in log.select_events("failure") if fault.time - 0.1 < e["time"]]
    failure = next((e for e in failures if e["generation"] < generation), None)
    reached = max((s.step + 1 for s in log.steps if s.generation < generation), default=0)
    commits = [e for e in log.select_events("commit") if fault.time < e["time"] <= resume_time]
    first_times = [s.begin_time for s in log.steps if s.step == step and s.generation < generation]
    return result | {
        "recovery_seconds": resume_time - fault.time,
        "lost_seconds": resume_time - max(first_times, default=fault.time),
        "from_memory": any(c.get("on_demand") and not c.get("adopted") for c in commits),
        "finish_seconds": sum(c["commit_latency_seconds"] for c in commits if c.get("adopted")),
        "detection_seconds": failure and failure["time"] - fault.time,
        "cause": failure and failure["cause"],
        "function_call_seconds": max(start.call_time for start in starts) - fault.time,
        "generation": generation,
        "resumed_step": step,
        "repeated_steps": max(0, reached - step),
        "ranks_observed": len(starts),
    }
