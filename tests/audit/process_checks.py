"""More checks that checker.py runs: of processes, planned stops, refusals and placement."""

import math
import re
from collections import defaultdict

import xxhash

from tests.audit.history import select_events
from tests.audit.registry import register_check, register_period_check
from tests.audit.scenario import PARITY_COUNT, SETTLING_SECONDS
from tests.audit.timeline import (
    find_next_restore,
    find_start_steps,
    list_disturbances,
    list_final_reads,
    list_undisturbed_stops,
    overlaps_interval,
    select_logged,
    select_replies,
)

DRAINS = ("drain", "terminate_machine")
MAX_COMMITS_DURING_STOP = 2
"""An attempt that was in progress when `stop` arrived, and one that was already permitted."""


@register_period_check
def check_generations_monotonic(scenario, history, model, rewind):
    """A standby's reply to the internal call is left out, as in commits_monotonic."""
    replies = [
        event
        for event in select_replies(history, "status")
        if scenario.is_local or event["reply"]["is_leader"] or "arguments" in event
    ]
    first_replies = {}
    for event in replies:
        generation = event["reply"]["generation"]
        for earlier_generation, earlier in first_replies.items():
            if earlier_generation > generation and earlier["time"] < event["start"]:
                yield f"generation {earlier_generation} was reported by {earlier}, and then {event}"
                break
        first_replies.setdefault(generation, event)


@register_check
def check_all_output_consistent(scenario, history, model):
    """Without --rank, the output is that of every rank up to one step: at the end, the last."""
    final_reads = list_final_reads(history, "all_output")
    last_step = scenario.workload.step_count
    for event in select_events(history, "all_output"):
        if event["error"] and event not in final_reads:
            continue
        digests = (
            xxhash.xxh3_64_hexdigest(
                b"".join(r.output[: r.output_sizes[step]] for r in model.ranks)
            )
            for step in ([last_step] if event in final_reads else range(last_step + 1))
            if sum(rank.output_sizes[step] for rank in model.ranks) == event["size"]
        )
        if event["error"] or event["digest"] not in digests:
            yield f"the output of all ranks is not that of one step: {event}"


@register_check
def check_parity_kept(scenario, history, model):
    """Every committed object has PARITY_COUNT more distinct holders than data fragments."""
    for event in select_replies(history, "state"):
        if any(count < PARITY_COUNT for count in event["reply"]["parity_counts"]):
            yield f"an object was committed with less than {PARITY_COUNT} parity: {event}"


@register_check
def check_invalid_snapshots_aborted(scenario, history, model):
    commits = {(e["generation"], e["attempt"]) for e in select_logged(history, "commit")}
    for event in select_events(history, "invalid_snapshot"):
        if (event["generation"], event["attempt"]) in commits:
            yield f"an invalid snapshot was committed: {event}"


@register_check
def check_processes_fresh(scenario, history, model):
    """A process runs one generation, and logs nothing once its agent has started the next."""
    entries, newest_entries, processes = {}, {}, set()
    for event in select_events(history, "enter", "restore", "apply", "return"):
        if event["kind"] == "enter":
            if event["process"] in processes:
                yield f"a process entered the function again: {event}"
            processes.add(event["process"])
            entries[event["generation"], event["rank"]] = event
            newest_entries[event["agent"]] = event
        entry = entries[event["generation"], event["rank"]]
        if (successor := newest_entries[entry["agent"]]) is not entry:
            yield f"{event} follows the start of its successor {successor}"


@register_check
def check_hashes_equal(scenario, history, model):
    if len(hashes := {event["string_hash"] for event in select_events(history, "enter")}) > 1:
        yield f"the hash of one string has the values {hashes}"


@register_check
def check_planned_stops_exact(scenario, history, model):
    """`stop`, `drain` and SIGTERM repeat one step on each rank, or none with --no-replay-check."""
    start_steps, last_applies = find_start_steps(history), defaultdict(dict)
    for event in select_events(history, "apply"):
        last_applies[event["generation"]][event["rank"]] = event
    for fault in list_undisturbed_stops(history):
        for generation, events in last_applies.items():
            next_step = next((s for g, s in start_steps.items() if g > generation), None)
            end_time = max(event["time"] for event in events.values())
            if next_step is None or not fault["start"] < end_time < fault["time"]:
                continue
            if any(event["generation"] == generation for event in select_logged(history, "trial")):
                continue
            retries = select_logged(history, "milestone_retry")
            if any(
                e["generation"] == generation and next_step <= e["milestone_step"] for e in retries
            ):
                continue  # An aborted milestone is repeated.
            if fault["name"] in DRAINS and is_disturbed_after(history, fault, generation):
                continue
            # The recorder blocks the last step, so a stop at its boundary cannot complete it.
            expected = min(next_step + scenario.has_replay_check, scenario.workload.step_count - 1)
            if (counts := {event["step"] + 1 for event in events.values()}) != {expected}:
                yield f"{counts} steps ran, and the job resumed at step {next_step} after {fault}"


@register_check
def check_held_commits_last(scenario, history, model):
    """Whatever else fails, at most the reference step follows the snapshot of a stop or a move."""
    end_steps = {
        event["generation"]: event["step"] + scenario.has_replay_check
        for event in select_logged(history, "commit")
        if event["held"] and not event.get("on_demand")
    }
    for event in select_events(history, "apply"):
        if event["step"] >= end_steps.get(event["generation"], math.inf):
            yield f"a step ran after the held checkpoint of its generation: {event}"


@register_check
def check_moves_complete(scenario, history, model):
    """Unless a fault intervenes, the next generation runs each moved rank on another agent."""
    entries = {(e["generation"], e["rank"]): e for e in select_events(history, "enter")}
    for event in select_logged(history, "move"):
        restore = find_next_restore(history, event["generation"])
        start_time = event["time"] - SETTLING_SECONDS
        if not restore or overlaps_interval(
            list_disturbances(history), start_time, restore["time"]
        ):
            continue
        for move in event["moves"]:
            before, after = (entries[e["generation"], move["rank"]] for e in (event, restore))
            if before["agent"] == after["agent"]:
                yield f"rank {move['rank']} stayed on its agent after {event}"


def is_disturbed_after(history, drain, generation):
    """Whether a disturbance began after drain and before the successor of generation."""
    successors = [e for e in select_logged(history, "generation") if e["generation"] > generation]
    end_time = min((event["time"] for event in successors), default=math.inf)
    return any(
        drain["time"] <= event.get("start", event["time"]) < end_time
        for event in list_disturbances(history)
    )


@register_check
def check_stops_not_ignored(scenario, history, model):
    """commands_complete permits a timeout at the held last step, even if the job ran on to it."""
    commit_times = [event["time"] for event in select_logged(history, "commit")]
    for event in select_events(history, "stop"):
        if timeout := re.search(r"is pending after (\d+) s", event["error"] or ""):
            latest_send_time = event["time"] - int(timeout[1])
            commit_count = sum(latest_send_time < time < event["time"] for time in commit_times)
            if commit_count > MAX_COMMITS_DURING_STOP:
                yield f"{commit_count} checkpoints were committed during {event}"


@register_check
def check_traffic_encrypted(scenario, history, model):
    for event in select_events(history, "traffic"):
        if event["has_plaintext"]:
            yield f"a status reply was readable on the connection: {event}"


@register_check
def check_refusals_hold(scenario, history, model):
    """A wrong token, a forwarded connection, other arguments and a lost part are all refused."""
    for event in select_events(history, "forbidden"):
        if event["code"] not in (1, 2) or "Traceback" in event["message"]:
            yield f"a command was not refused with an error message: {event}"
    for launch in select_events(history, "refused_launch"):
        for event in select_events(history, "apply"):
            if launch["start"] < event["time"] < launch["time"]:
                yield f"a step ran despite {launch['reason']}: {event}"


@register_check
def check_lost_variables_refused(scenario, history, model):
    """No later generation runs a step until the variable is declared."""
    for loss in select_events(history, "variable_lost"):
        for event in select_events(history, "apply"):
            if event["generation"] > loss["generation"] and event["time"] < loss["time"]:
                yield f"a step ran without the value of a variable: {event}"
