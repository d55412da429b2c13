"""Counts how often a history shows each fast path and each guard at work."""

from collections import Counter

from tests.audit.commit_checks import list_intact_local_sets
from tests.audit.failure_checks import list_stored_failures
from tests.audit.history import select_events
from tests.audit.scenario import LARGE_STATE_BYTES
from tests.audit.timeline import (
    list_manifests,
    list_undisturbed_stops,
    select_logged,
    select_replies,
)

REFUSAL_TEXTS = {
    "different job token": "wrong token refused",
    "is forwarded to": "forwarded connection refused",
    "--trusted-network": "unencrypted or forwarded connection refused",
    "cannot be read": "lost part reported by verify",
}


def list_features(scenario, history):
    workload, buffer_count = scenario.workload, scenario.get_option("--snapshot-buffers")
    features = {
        workload.framework: True,
        f"{workload.composition} dataset": workload.framework != "ddp",
        workload.file_format: workload.framework != "ddp",
        "run" if scenario.is_local else "node": True,
        "s3": workload.uses_s3,
        "large state": max(workload.state_bytes) >= LARGE_STATE_BYTES[0],
        "slow rank": workload.slow_rank is not None,
        "tls" if scenario.uses_tls else "default encryption": not (
            scenario.is_local or scenario.is_network_trusted
        ),
        "trusted network": scenario.is_network_trusted,
        "fixed upload rate": "--upload-mb-per-second" in scenario.options,
        "scheduled archive": scenario.has_archive,
        "milestones": "--milestone-steps" in scenario.options,
        "gated uploads": scenario.gated_bytes_per_second,
        "no replay check": not scenario.has_replay_check,
        f"local snapshots in {buffer_count or 3} buffers": scenario.has_local_snapshots,
        "delta": any(e["reply"]["is_delta"] for e in select_replies(history, "state")),
        "shares": any(e["reply"]["is_shared"] for e in select_replies(history, "state")),
        "delta shares": any(
            e["reply"]["has_shared_delta"] for e in select_replies(history, "state")
        ),
    }
    return [name for name, is_used in features.items() if is_used]


def _list_commit_paths(scenario, history):
    yield from ["local set"] * len(select_logged(history, "snapshot"))
    yield from ["milestone repeated"] * len(select_logged(history, "milestone_retry"))
    yield from ["archive copy failed"] * len(select_logged(history, "archive_failed"))
    yield from ["membership change"] * len(select_logged(history, "membership"))
    yield from ["failure that had to be counted"] * len(list_stored_failures(history))
    yield from ["local set that had to be used"] * len(list_intact_local_sets(history))
    yield from ["trial restore"] * len(select_logged(history, "trial"))
    yield from ["move"] * len(select_logged(history, "move"))
    yield from ["quarantine"] * len(select_logged(history, "quarantine"))
    yield from ("gated commit" for e in select_logged(history, "commit") if e["gated_bytes"])
    for event in select_logged(history, "rewrite"):
        yield f"{event['object_kind']} rewritten"
    yield from ["encrypted reply recorded"] * len(select_events(history, "traffic"))
    for event in list_manifests(history) if scenario.has_replay_check else ():
        if event["step"] < scenario.workload.step_count:
            yield "verified manifest" if event["is_verified"] else "unverified manifest of a stop"
    has_deltas = any(event["reply"]["is_delta"] for event in select_replies(history, "state"))
    for event in select_events(history, "destroyed"):
        yield f"every fragment of a {event['object_kind']} lost"
    for event in select_events(history, "commit_after_corruption"):
        if any(".share" in name for name in event["corrupt_names"]):
            yield "commit after corruption of shares"
        yield "commit after corruption" + " with deltas" * has_deltas
    is_committing = has_committed = False
    for event in history:
        message = event.get("message", "") if event.get("event") == "abort" else ""
        if event.get("name") == "commit on demand started":
            is_committing = True
        elif event.get("on_demand"):
            is_committing, has_committed = False, True
            yield "commit on demand"
        elif "local snapshots" in message:
            is_committing = False
            yield "corrupt local set refused" if "sealed" in message else "commit on demand aborted"
        elif event["kind"] == "commit_interrupted" and is_committing:
            yield f"{event['role']} fault during a commit on demand"
        elif event["kind"] == "rewind" and has_committed:
            yield "rewind after a commit on demand"


def count_paths(scenario, history):
    workload, counts = scenario.workload, Counter(e["name"] for e in select_events(history, "path"))
    resumes = [event for event in select_events(history, "restore") if event["step"]]
    counts[f"rank resumed with {workload.framework}"] = len(resumes)
    counts["rank resumed with a drawing loader"] = len(resumes) * workload.draws_in_loader
    counts["invalid snapshot reported"] = len(select_events(history, "invalid_snapshot"))
    counts["part avoided a slow machine"] = _count_avoiding_checkpoints(workload, history)
    counts["undisturbed stop or drain"] = len(list_undisturbed_stops(history))
    counts["commit logged"] = len(select_logged(history, "commit"))
    counts["abort logged"] = len(select_logged(history, "abort"))
    counts["paused machine exited with code 1"] = sum(
        event["name"] == "pause_machine_until_end" and "--keep-serving" not in scenario.options
        for event in select_events(history, "fault")
    )
    counts.update(_list_commit_paths(scenario, history))
    for event in select_events(history, "forbidden"):
        counts.update(name for text, name in REFUSAL_TEXTS.items() if text in event["message"])
    counts.update(
        f"launch refused for {e['reason']}" for e in select_events(history, "refused_launch")
    )
    return +counts


def _count_avoiding_checkpoints(workload, history):
    """In these, the slow rank's part has a holder that no other rank's part has."""
    steps = {e["step"] for e in select_logged(history, "commit") if e.get("slow_machine_count")}
    avoiding_steps = set()
    for event in select_replies(history, "state") if workload.slow_rank is not None else ():
        holders = [set(names) for names in event["reply"]["holders"]]
        if holders.pop(workload.slow_rank).difference(*holders):
            avoiding_steps.add(event["reply"]["step"])
    return len(steps & avoiding_steps)
