"""Tests each promise against a history. To add one, register a generator of violations."""

import bisect
import re
from collections import Counter, defaultdict

import xxhash

from tests.audit.history import select_events
from tests.audit.scenario import EPOCH_COUNT

CHECKS = {}
READS = ("status", "output", "checkpoints", "verify", "state")
NO_CHECKPOINT = "the job has no committed checkpoint"


def register_check(function):
    CHECKS[function.__name__.removeprefix("check_")] = function
    return function


def find_violations(scenario, history, model):
    """Return the messages of each check that fails."""
    results = {name: list(check(scenario, history, model)) for name, check in CHECKS.items()}
    return {name: messages for name, messages in results.items() if messages}


def select_replies(history, *kinds):
    return [event for event in select_events(history, *kinds) if event["error"] is None]


def list_final_reads(history, kind):
    markers = select_events(history, "final_reads")
    return [e for m in markers for e in select_events(history, kind) if e["start"] > m["time"]]


def list_commit_reports(scenario, history, model):
    """Return (event, lowest, highest): the committed steps that the reply is consistent with."""
    reports = []
    final_time = min((e["time"] for e in select_events(history, "final_reads")), default=None)
    for event in select_replies(history, "status", "checkpoints", "checkpoint", "output", "state"):
        reply = event.get("reply")
        if event["kind"] == "output":
            sizes = model.ranks[event["rank"]].output_sizes
            size = event["size"]
            steps = bisect.bisect_left(sizes, size), bisect.bisect_right(sizes, size) - 1
        elif event["kind"] == "state":
            if final_time and event["start"] > final_time:  # These name older checkpoints too.
                continue
            steps = (reply["step"],) * 2
        elif event["kind"] == "checkpoints":
            steps = (max((row["step"] for row in reply), default=0),) * 2
        elif event["kind"] == "checkpoint":
            steps = (int(re.search(r"\d+", reply)[0]),) * 2
        elif not (scenario.is_local or reply["is_leader"] or "arguments" in event):
            continue  # The library call, unlike the command, passes on a standby's marked reply.
        else:
            steps = (reply["committed_step"],) * 2
        reports.append((event, *steps))
    return reports


def find_start_steps(history):
    """Return the lowest restored step by generation, in ascending order of generation."""
    restores = sorted((e["generation"], -e["step"]) for e in select_events(history, "restore"))
    return {generation: -negated_step for generation, negated_step in restores}


def compute_lineage(start_steps, step_count, before_generation=float("inf")):
    """Return for each step the newest generation that started at or before it."""
    return [
        max((g for g, s in start_steps.items() if s <= step and g < before_generation), default=0)
        for step in range(step_count)
    ]


@register_check
def check_output_prefix(scenario, history, model):
    """Also what a failed command printed is a prefix. A complete reply ends with a step."""
    for event in select_events(history, "output"):
        expected, size = model.ranks[event["rank"]], event["size"]
        if xxhash.xxh3_64_hexdigest(expected.output[:size]) != event["digest"]:
            yield f"the output is no prefix of the final output: {event}"
        elif event["error"] is None and size not in expected.output_sizes:
            yield f"the output ends inside a step: {event}"


@register_check
def check_commits_monotonic(scenario, history, model):
    reports = list_commit_reports(scenario, history, model)
    end_times, newest = [], [(0, None)]
    for event, lowest, highest in reports:
        step, earlier = newest[bisect.bisect_left(end_times, event["start"])]
        if highest < step:
            yield f"step {step} was reported by {earlier}, and then step {highest} by {event}"
        end_times.append(event["time"])
        newest.append((lowest, event) if lowest > newest[-1][0] else newest[-1])


@register_check
def check_commits_complete(scenario, history, model):
    """No step is reported as committed before every rank has applied it."""
    apply_times = {}
    for event in select_events(history, "apply"):
        apply_times.setdefault((event["rank"], event["step"] + 1), event["time"])
    for event, step, _ in list_commit_reports(scenario, history, model):
        times = [apply_times.get((rank, step), float("inf")) for rank in range(len(model.ranks))]
        if step and max(times) > event["time"]:
            yield f"step {step} was reported before every rank had applied it: {event}"


@register_check
def check_restores_newest(scenario, history, model):
    reports = list_commit_reports(scenario, history, model)
    entry_times = {}
    for event in select_events(history, "enter"):
        entry_times.setdefault(event["generation"], event["time"])
    previous_step = 0
    for generation, step in find_start_steps(history).items():
        reported = [lowest for e, lowest, _ in reports if e["time"] < entry_times[generation]]
        if step < (newest := max([previous_step, *reported])):
            yield f"generation {generation} restored step {step} after a commit of step {newest}"
        previous_step = step


@register_check
def check_restores_whole(scenario, history, model):
    steps = defaultdict(set)
    for event in select_events(history, "restore"):
        steps[event["generation"]].add(event["step"])
        if event["digest"] != model.ranks[event["rank"]].state_digests[event["step"]]:
            yield f"the restored state differs from the model: {event}"
    yield from (f"generation {g} restored steps {s}" for g, s in steps.items() if len(s) > 1)
    counts = Counter((e["generation"], e["rank"]) for e in select_events(history, "restore"))
    yield from (f"(generation, rank)={key} ran twice" for key, n in counts.items() if n > 1)


@register_check
def check_states_match_model(scenario, history, model):
    for event in select_events(history, "apply"):
        expected, step = model.ranks[event["rank"]], event["step"]
        if (event["ids"], event["digest"]) != (
            expected.ids[step],
            expected.state_digests[step + 1],
        ):
            yield f"a step differs from the model: {event}"
    for event in select_replies(history, "state"):
        reply = event["reply"]
        if reply["digest"] != model.ranks[event["rank"]].state_digests[reply["step"]]:
            yield f"a saved state differs from the model: {event}"


@register_check
def check_exactly_once(scenario, history, model):
    if not select_events(history, "final_reads"):
        return
    workload = scenario.workload
    lineage = compute_lineage(find_start_steps(history), workload.step_count)
    counts = Counter(
        (event["epoch"], record_id)
        for event in select_events(history, "apply")
        if event["generation"] == lineage[event["step"]]
        for record_id in event["ids"]
    )
    counts.subtract((e, i) for e in range(EPOCH_COUNT) for i in range(workload.record_count))
    for (epoch, record_id), excess in counts.items():
        if excess:
            yield f"record {record_id} was applied {excess + 1} times in epoch {epoch}"


@register_check
def check_fencing(scenario, history, model):
    """Each saved step comes from the newest generation that could have computed it."""
    start_steps = find_start_steps(history)
    for event in select_events(history, "restore") + select_replies(history, "state"):
        state = event.get("reply", event)
        before_generation = event.get("generation", float("inf"))
        expected = compute_lineage(start_steps, state["step"], before_generation)
        if state["generations"] != expected:
            yield f"expected steps of generations {expected}: {event}"


@register_check
def check_final_result(scenario, history, model):
    """Workers leave the loop only after the final commit, and it holds the model's result."""
    if not select_events(history, "final_reads"):
        return
    step_count = scenario.workload.step_count
    sizes = {e["rank"]: e["size"] for e in list_final_reads(history, "output") if not e["error"]}
    states = [e for e in list_final_reads(history, "state") if e["error"] is None]
    saved_ranks = {e["rank"] for e in states if e["reply"]["step"] == step_count}
    returned_ranks = {event["rank"] for event in select_events(history, "return")}
    for rank, expected in enumerate(model.ranks):
        if sizes.get(rank) != len(expected.output):
            yield f"rank {rank} has {sizes.get(rank)} output bytes, not {len(expected.output)}"
        if rank not in saved_ranks & returned_ranks:
            yield f"rank {rank} did not save step {step_count} and return"
    if [e["reply"] and e["reply"]["state"] for e in list_final_reads(history, "status")] != [
        "finished"
    ]:
        yield "the final status is not finished"
    first_return = min(select_events(history, "return"), key=lambda e: e["generation"], default=0)
    for generation, step in find_start_steps(history).items():
        if first_return and generation > first_return["generation"] and step != step_count:
            yield f"generation {generation} restored step {step} after a loop had ended"


@register_check
def check_retention(scenario, history, model):
    pins = select_replies(history, "pin")
    for event in list_final_reads(history, "checkpoints"):
        pinned_steps = {row["step"] for row in event["reply"] or () if row["pinned"]}
        if missing := {pin["step"] for pin in pins} - pinned_steps:
            yield f"the pinned steps {missing} are missing: {event}"
    had_two = False
    for event in select_replies(history, "checkpoints"):
        if had_two and len(event["reply"]) < 2:
            yield f"fewer than two checkpoints are retained: {event}"
        had_two = had_two or len(event["reply"]) >= 2


@register_check
def check_readable(scenario, history, model):
    """Local readers use the disks and always succeed. Others may fail while nodes are down."""
    final_reads = [event for kind in READS for event in list_final_reads(history, kind)]
    first_reply_time = min((e["time"] for e in select_replies(history, "status")), default=0)
    for event in history:
        error = event.get("error")
        if error is None or NO_CHECKPOINT in error or event["time"] < first_reply_time:
            continue
        must_succeed = event in final_reads or (scenario.is_local and event["kind"] in READS)
        if must_succeed or "Traceback" in error or "CorruptionError" in error:
            yield f"a request failed: {event}"


@register_check
def check_commands_complete(scenario, history, model):
    """A command may be refused, but not left pending while the job still has step boundaries."""
    held_step = scenario.workload.step_count - 2
    hold_times = [e["time"] for e in select_events(history, "apply") if e["step"] == held_step]
    for event in select_events(history, "checkpoint", "stop", "drain", "pin"):
        needs_boundary = event["kind"] != "pin"
        is_excused = needs_boundary and any(t < event["start"] + 30 for t in hold_times)
        if "is pending after" in (event["error"] or "") and not is_excused:
            yield f"a command timed out: {event}"


@register_check
def check_unattended(scenario, history, model):
    """The job ends, each launcher exits only when told to, and no process outlives it."""
    for event in select_events(history, "timeout"):
        yield f"timeout while waiting for {event['waiting_for']}: {event.get('status')}"
    for event in select_events(history, "exit"):
        if event["code"] != event["expected"]:
            yield f"launcher {event['machine']} exited with {event['code']}: {event}"
    if not select_events(history, "end"):
        yield "the run did not reach its end"
