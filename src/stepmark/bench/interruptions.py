"""The whole cost of each interruption: from its fault until the job passes its furthest step."""

import statistics
from collections import defaultdict
from itertools import groupby, pairwise
from typing import Any

from stepmark.bench.recovery import group_starts
from stepmark.bench.run_log import RunLog

Report = dict[str, Any]


def describe_interruptions(log: RunLog, faults: list[Report], step_seconds: float) -> list[Report]:
    """faults are from describe_fault. Those that one generation ends are one interruption.

    step_seconds is a quiet step's duration. If another fault strikes during the repeated steps,
    the rest of them counts for that one, so the costs add up to the time that the job lost.
    """
    recovered = [fault for fault in faults if fault["recovery_seconds"] is not None]
    groups = [list(group) for _, group in groupby(recovered, key=lambda f: f["generation"])]
    completions, interruptions = _find_first_completions(log), []
    starts = {group[0].generation: group for group in group_starts(log)}
    first_time = min(start.time for start in log.starts)
    for group, following in pairwise([*groups, []]):
        fault, generation = group[0], group[0]["generation"]
        fault_time = fault["time"]
        resume_time = fault_time + fault["recovery_seconds"]
        earlier_times = [time for time, owner in completions.values() if owner < generation]
        last_time = max((time for time in earlier_times if time <= fault_time), default=first_time)
        first_fault_time = min(other["time"] for other in recovered if other["time"] >= last_time)
        partial_seconds = min(step_seconds, first_fault_time - last_time)
        useful_seconds = 0.0
        if useful_count := sum(time > fault_time for time in earlier_times):  # As after a notice.
            useful_seconds, partial_seconds = useful_count * step_seconds - partial_seconds, 0.0

        new_times = [time for time, owner in completions.values() if owner >= generation]
        pass_time = min(new_times, default=resume_time)
        end_time = max(resume_time, pass_time - step_seconds + partial_seconds)
        is_complete = not following or following[0]["time"] >= pass_time
        if not is_complete:
            end_time = max(resume_time, following[0]["time"])

        detection = min(max(0.0, fault["detection_seconds"] or 0.0), fault["recovery_seconds"])
        setup = max(
            0.0,
            *(
                s.setup_end_time - max(s.call_time, fault_time + detection)
                for s in starts[generation]
            ),
        )
        lost_seconds = end_time - fault_time - useful_seconds
        rollback_seconds = fault["repeated_steps"] * step_seconds + partial_seconds
        interruptions.append(
            {
                **{key: fault[key] for key in ("kind", "time", "from_memory", "repeated_steps")},
                "fault_count": len(group),
                "lost_seconds": lost_seconds,
                "parts": {
                    "detection": detection,
                    "setup": setup,
                    "recovery": fault["recovery_seconds"] - detection - setup - useful_seconds,
                    "repeated_steps": end_time - resume_time,
                },
                "finish_seconds": fault["finish_seconds"],
                "fixed_seconds": lost_seconds - rollback_seconds if is_complete else None,
            }
        )
    return interruptions


def summarize_interruptions(interruptions: list[Report]) -> Report:
    """Return the mean cost and its parts, by the kind of fault."""
    groups: dict[str, list[Report]] = defaultdict(list)
    for entry in interruptions:
        count = entry["fault_count"]
        groups[entry["kind"] + (f" x{count}" if count > 1 else "")].append(entry)
    return {
        kind: {
            "count": len(group),
            "lost_seconds": statistics.fmean(entry["lost_seconds"] for entry in group),
            "max_lost_seconds": max(entry["lost_seconds"] for entry in group),
            "parts": {
                name: statistics.fmean(entry["parts"][name] for entry in group)
                for name in group[0]["parts"]
            },
        }
        for kind, group in sorted(groups.items())
    }


def _find_first_completions(log: RunLog) -> dict[int, tuple[float, int]]:
    """Return, by step, the time and the generation in which its exchange first ended."""
    times: dict[tuple[int, int], list[float]] = defaultdict(list)
    for step in log.steps:
        times[step.generation, step.step].append(step.exchange_end_time)
    return {
        step: (statistics.median(values), generation)
        for (generation, step), values in sorted(times.items(), reverse=True)
    }
