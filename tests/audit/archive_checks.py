"""Checks of milestones, and of the archive that the job writes by itself."""

import math
from collections import defaultdict

import xxhash

from tests.audit.history import select_events
from tests.audit.registry import register_check
from tests.audit.timeline import (
    compute_lineage,
    find_lineage_steps,
    list_final_reads,
    list_rewinds,
    list_undisturbed_stops,
    select_logged,
    select_replies,
)

KEPT_CHECKPOINT_COUNT = 2


def list_archive_records(history, url, end_time=math.inf):
    records = select_events(history, "archive_record")
    return [record for record in records if record["url"] == url and record["time"] < end_time]


@register_check
def check_archives_match_model(scenario, history, model):
    """At the end, the archive holds no step that a recovery or a rollback has discarded."""
    final_reads, start_steps = (
        list_final_reads(history, "archive_read"),
        find_lineage_steps(history),
    )
    for event in select_replies(history, "archive_read"):
        reply, expected = event["reply"], model.ranks[event["rank"]]
        step = reply["step"]
        output_digest = xxhash.xxh3_64_hexdigest(expected.output[: expected.output_sizes[step]])
        if (event["step"], reply["digest"]) != (step, expected.state_digests[step]):
            yield f"an archived state differs from the model: {event}"
        if reply["output_digest"] != output_digest:
            yield f"archived output differs from the model: {event}"
        if event in final_reads and reply["generations"] != compute_lineage(start_steps, step):
            yield f"the archive holds steps of a discarded generation: {event}"


@register_check
def check_archives_readable(scenario, history, model):
    """From its first record on, a read fails only if a later record has dropped its step."""
    for event in select_events(history, "archive_read", "archive_verify"):
        if event["error"] is None:
            continue
        if "it has no record file" in event["error"]:
            is_permitted = not list_archive_records(history, event["url"], event["start"])
        else:
            is_permitted = "retained" in event["error"] or "was rolled back" in event["error"]
            is_permitted &= any(
                record["time"] > event["start"] and event.get("step") not in record["steps"]
                for record in list_archive_records(history, event["url"])
            )
        if not is_permitted or event in list_final_reads(history, event["kind"]):
            yield f"a read of the archive failed: {event}"


@register_check
def check_archive_files_kept(scenario, history, model):
    """No writer, however old, deletes a file of the record that readers use."""
    newest_records, deleted_names = {}, defaultdict(set)
    for event in select_events(history, "archive_record", "archive_deletion"):
        url = event["url"]
        if event["kind"] == "archive_deletion":
            deleted_names[url].add(event["name"])
        elif event["copy_id"] >= newest_records.get(url, event)["copy_id"]:
            newest_records[url] = event
        record = newest_records.get(url)
        if record and (names := deleted_names[url].intersection(record["files"])):
            yield f"the record {record['copy_id']} of {url} names the deleted {sorted(names)}"


@register_check
def check_archives_pruned(scenario, history, model):
    """No copy can delete the record that a paused writer completes after the last one."""
    for record in select_events(history, "archive_record"):
        if not set(record["steps"][:-KEPT_CHECKPOINT_COUNT]) <= set(record["milestones"]):
            yield f"the record {record['copy_id']} keeps the steps {record['steps']}"
    for event in list_final_reads(history, "archive_verify"):
        records = sorted(list_archive_records(history, event["url"]), key=lambda r: r["copy_id"])
        named = {name for r in records if r["time"] < records[-1]["time"] for name in r["files"]}
        if records and (names := named.intersection(event["files"]) - set(records[-1]["files"])):
            yield f"the final archive still has {sorted(names)}"


@register_check
def check_archives_current(scenario, history, model):
    """It holds each step that `status` reports for it, and the last commit of a job that ends."""
    first_reports = {}
    for event in select_replies(history, "status"):
        if (archive := event["reply"]["archive"]) and archive["step"] is not None:
            first_reports.setdefault((archive["url"], archive["step"]), event)
    for (url, step), event in first_reports.items():
        if not any(step in r["steps"] for r in list_archive_records(history, url, event["time"])):
            yield f"step {step} was not archived before {event}"
    for event in list_final_reads(history, "archive_read")[:1]:
        reply = event["reply"]
        if reply and (reply["step"], reply["state"]) != (scenario.workload.step_count, "finished"):
            yield f"the archive lacks the job's result: {event}"
    for stop in list_undisturbed_stops(history) if scenario.has_archive else ():
        earlier = [event for event in history if event["time"] < stop["time"]]
        commits = [e for e in select_logged(earlier, "commit") if e["time"] > stop["start"]]
        steps = [record["steps"][-1] for record in select_events(earlier, "archive_record")]
        is_stop = stop["name"] in ("stop", "terminate_launchers")
        if is_stop and commits and commits[-1]["step"] not in steps:
            yield f"step {commits[-1]['step']} was not archived by the end of {stop}"


@register_check
def check_milestones_not_skipped(scenario, history, model):
    """No node syncs a manifest past a milestone that has no manifest."""
    highest_step = 0
    for event in select_events(history, "accepted"):
        if event["step"] > scenario.find_next_milestone(highest_step):
            yield f"the manifest of step {event['step']} follows that of step {highest_step}"
        highest_step = max(highest_step, event["step"])


@register_check
def check_milestones_kept(scenario, history, model):
    """The job's archive, or else its cluster, ends with exactly the multiples of the interval."""
    step_count = scenario.workload.step_count
    interval = int(scenario.get_option("--milestone-steps") or step_count + 1)
    multiples = set(range(interval, step_count + 1, interval))
    first_step = [0, *(r["step"] for r in list_rewinds(history) if r["is_new_job"])][-1]
    expected = {step for step in multiples if step > first_step}
    kind = "archive_read" if scenario.has_archive else "checkpoints"
    for event in select_replies(list_final_reads(history, kind)[:1], kind):
        if scenario.has_archive:
            steps = set(event["reply"]["milestones"])
            expected.update(*(r["milestones"] for r in list_archive_records(history, event["url"])))
        else:
            steps = {row["step"] for row in event["reply"] if row["milestone"]}
        if not expected <= steps <= multiples:
            yield f"the milestones are {sorted(steps)}, expected {sorted(expected)}"
