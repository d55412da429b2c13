"""Counts how often a history shows each fast path and each guard at work."""

from collections import Counter

from tests.audit.history import select_events
from tests.audit.timeline import list_undisturbed_stops, select_logged, select_replies

REFUSAL_TEXTS = {
    "different job token": "wrong token refused",
    "is forwarded to": "forwarded connection refused",
    "cannot be read": "lost part reported by verify",
}


def count_paths(scenario, history):
    workload, counts = scenario.workload, Counter(e["name"] for e in select_events(history, "path"))
    resumes = [event for event in select_events(history, "restore") if event["step"]]
    counts[f"rank resumed with {workload.framework}"] = len(resumes)
    counts["rank resumed with a drawing loader"] = len(resumes) * workload.draws_in_loader
    counts["void snapshot reported"] = len(select_events(history, "void_snapshot"))
    counts["part avoided a slow machine"] = _count_avoiding_checkpoints(workload, history)
    counts["undisturbed stop or drain"] = len(list_undisturbed_stops(history))
    counts["commit logged"] = len(select_logged(history, "commit"))
    counts["abort logged"] = len(select_logged(history, "abort"))
    counts["blocked startup ended by the watchdog"] = sum(
        "exited with code 75" in event["message"] for event in select_logged(history, "failure")
    )
    counts["paused machine exited with code 1"] = sum(
        event["name"] == "pause_machine_until_end" and "--keep-serving" not in scenario.options
        for event in select_events(history, "fault")
    )
    for event in select_events(history, "interrupt", "unwind"):
        time = "in the loop" if event["has_restored"] else "before the loop"
        source = "with S3 " * (workload.uses_s3 and not event["has_restored"])
        counts[f"{event['kind']} {source}{time}"] += 1
    for event in select_events(history, "forbidden"):
        counts.update(name for text, name in REFUSAL_TEXTS.items() if text in event["message"])
    counts.update(
        f"launch refused for {e['reason']}" for e in select_events(history, "refused_launch")
    )
    return +counts


def _count_avoiding_checkpoints(workload, history):
    """In these, the slow rank's part has a holder that no other rank's part has."""
    steps = {e["step"] for e in select_logged(history, "commit") if e["slow_machine_count"]}
    avoiding_steps = set()
    for event in select_replies(history, "state") if workload.slow_rank is not None else ():
        holders = [set(names) for names in event["reply"]["holders"]]
        if holders.pop(workload.slow_rank).difference(*holders):
            avoiding_steps.add(event["reply"]["step"])
    return len(steps & avoiding_steps)
