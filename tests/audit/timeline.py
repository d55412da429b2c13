"""What the checks derive from a history: commits, restores, and the operator's rewinds.

A rewind is a `rollback`, or a new job from an archive. Only there may the commits go backwards.
"""

import bisect
import math
import re

from tests.audit.history import select_events
from tests.audit.scenario import PLANNED_STOPS, SETTLING_SECONDS

COMMIT_REPORTS = ("status", "checkpoints", "checkpoint", "output", "state", "exported", "archive")
NON_DISRUPTIVE_FAULTS = (
    "export",
    "pin",
    "checkpoint",
    "connect_with_wrong_credentials",
    "record_traffic",
    "slow_down_machine",
)
SILENCE_SECONDS = 0.9
"""Just below the shortest failure timeout of any scenario."""


def list_rewinds(history):
    """Return the rewinds with an `end`. An import lasts until a worker enters the function."""
    entry_times = [event["time"] for event in select_events(history, "enter")]
    return [
        e | {"end": min((t for t in entry_times if t > e["time"]), default=math.inf)}
        if e["is_new_job"]
        else e | {"end": e["time"]}
        for e in select_events(history, "rewind")
    ]


def overlaps_rewind(event, rewinds):
    start_time = event.get("start", event["time"])
    return any(start_time < r["end"] and event["time"] > r["start"] for r in rewinds)


def overlaps_interval(events, start_time, end_time):
    return any(e.get("start", e["time"]) < end_time and e["time"] > start_time for e in events)


def split_periods(history):
    """Return (the preceding rewind or None, events) for each period between rewinds."""
    rewinds = list_rewinds(history)
    periods = [(rewind, []) for rewind in (None, *rewinds)]
    for event in history:
        if not overlaps_rewind(event, rewinds):
            periods[sum(r["end"] <= event["time"] for r in rewinds)][1].append(event)
    return periods


def select_replies(history, *kinds):
    return [event for event in select_events(history, *kinds) if event["error"] is None]


def select_logged(history, name):
    """Return the entries of the coordinators' event logs that have this name."""
    return [event for event in select_events(history, "logged") if event["event"] == name]


def list_disturbances(history):
    """Return the faults and expired timeouts, each of which may repeat steps."""
    faults = select_events(history, "fault")
    disturbances = [f for f in faults if f["name"] not in NON_DISRUPTIVE_FAULTS]
    disturbances += select_events(history, "user_fault")
    disturbances += [
        event
        for event in select_logged(history, "failure")
        if event["detection_seconds"] > SILENCE_SECONDS
    ]
    return disturbances


def list_undisturbed_stops(history):
    """Return the stops and drains during which no other fault struck and no timeout expired."""
    disturbances = list_disturbances(history)
    return [
        fault
        for fault in select_events(history, "fault")
        if fault["name"] in PLANNED_STOPS
        and fault["target"] is not None
        and not overlaps_interval(
            [other for other in disturbances if other is not fault],
            fault["start"] - SETTLING_SECONDS,
            fault["time"],
        )
    ]


def list_final_reads(history, kind):
    markers = select_events(history, "final_reads")
    return [e for m in markers for e in select_events(history, kind) if e["start"] > m["time"]]


def list_commit_reports(scenario, history, model):
    """Return (event, lowest, highest): the committed steps that the reply is consistent with."""
    reports = []
    final_time = min((e["time"] for e in select_events(history, "final_reads")), default=None)
    for event in select_replies(history, *COMMIT_REPORTS):
        reply = event.get("reply")
        if event["kind"] == "output":
            sizes = model.ranks[event["rank"]].output_sizes
            size = event["size"]
            steps = bisect.bisect_left(sizes, size), bisect.bisect_right(sizes, size) - 1
        elif event["kind"] in ("state", "exported"):
            if final_time and event["start"] > final_time:  # These name older checkpoints too.
                continue
            steps = (reply["step"],) * 2
        elif event["kind"] == "checkpoints":
            steps = (max((row["step"] for row in reply), default=0),) * 2
        elif event["kind"] in ("checkpoint", "archive"):
            steps = (int(re.search(r"\d+", reply)[0]),) * 2
        elif not (scenario.is_local or reply["is_leader"] or "arguments" in event):
            # The internal call, unlike the command, passes on a standby's reply: a lower bound.
            steps = reply["committed_step"], float("inf")
        else:
            steps = (reply["committed_step"],) * 2
        reports.append((event, *steps))
    return reports


def find_start_steps(history):
    """Return the lowest restored step by generation, in ascending order of generation."""
    restores = sorted((e["generation"], -e["step"]) for e in select_events(history, "restore"))
    return {generation: -negated_step for generation, negated_step in restores}


def find_lineage_steps(history, time=math.inf):
    """Like find_start_steps, without the generations that a resume before time has discarded.

    Those follow a rollback that had not reached the archive when the cluster was lost.
    """
    sources = [e for e in select_events(history, "archive_source") if e["time"] < time]
    return {
        generation: step
        for generation, step in find_start_steps(history).items()
        if not any(e["archived_generation"] < generation < e["next_offset"] for e in sources)
    }


def find_next_restore(history, generation):
    return next(
        (e for e in select_events(history, "restore") if e["generation"] > generation), None
    )


def add_catalog_parts(history):
    """Give each accepted record the details of its newest manifest, which another node may hold."""
    parts = {event["catalog"]: event for event in select_events(history, "catalog_parts")}
    return [
        parts[event["catalog"]] | event
        if event["kind"] == "accepted" and event.get("catalog")
        else event
        for event in history
    ]


def list_manifests(history):
    """Return the first event that shows each manifest on a storage node."""
    first_events = {}
    for event in select_events(add_catalog_parts(history), "accepted"):
        if event["manifest"]:
            first_events.setdefault(event["manifest"], event)
    return list(first_events.values())


def compute_lineage(start_steps, step_count, before_generation=float("inf")):
    """Return for each step the newest generation that started at or before it."""
    return [
        max((g for g, s in start_steps.items() if s <= step and g < before_generation), default=0)
        for step in range(step_count)
    ]
