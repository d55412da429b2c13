"""Tests each promise against a history. To add one, register a generator of violations."""

import bisect
import math
from collections import Counter, defaultdict

import xxhash

from tests.audit import (  # noqa: F401 (they register checks)
    archive_checks,
    commit_checks,
    failure_checks,
    process_checks,
    program_checks,
)
from tests.audit.history import select_events
from tests.audit.registry import CHECKS, register_check, register_period_check
from tests.audit.timeline import (
    compute_lineage,
    find_lineage_steps,
    find_start_steps,
    list_commit_reports,
    list_final_reads,
    list_rewinds,
    overlaps_rewind,
    select_logged,
    select_replies,
    split_periods,
)

READS = ("status", "output", "checkpoints", "verify", "state")
NO_CHECKPOINT = "the job has no committed checkpoint"


def find_violations(scenario, history, model):
    """Return the messages of each check that fails."""
    results = {name: list(check(scenario, history, model)) for name, check in CHECKS.items()}
    return {name: messages for name, messages in results.items() if messages}


@register_check
def check_output_prefix(scenario, history, model):
    """Also what a failed command printed is a prefix. A complete reply ends with a step."""
    for event in select_events(history, "output"):
        expected, size = model.ranks[event["rank"]], event["size"]
        if xxhash.xxh3_64_hexdigest(expected.output[:size]) != event["digest"]:
            yield f"the output is no prefix of the final output: {event}"
        elif event["error"] is None and size not in expected.output_sizes:
            yield f"the output ends inside a step: {event}"


def find_retractions(reports, rewind=None):
    end_times, newest = [], [(rewind["step"] if rewind else 0, rewind)]
    for event, lowest, highest in reports:
        step, earlier = newest[bisect.bisect_left(end_times, event["start"])]
        if highest < step:
            yield f"step {step} was reported by {earlier}, and then step {highest} by {event}"
        end_times.append(event["time"])
        newest.append((lowest, event) if lowest > newest[-1][0] else newest[-1])


@register_period_check
def check_commits_monotonic(scenario, history, model, rewind):
    return find_retractions(list_commit_reports(scenario, history, model), rewind)


@register_check
def check_imports_monotonic(scenario, history, model):
    """While an archive is imported, status may show step 0, but not after the archive's step."""
    for rewind in (r for r in list_rewinds(history) if r["is_new_job"]):
        events = select_replies(history, "status")
        events = [e for e in events if rewind["time"] < e["start"] < rewind["end"]]
        yield from find_retractions(list_commit_reports(scenario, events, model))


@register_check
def check_commits_complete(scenario, history, model):
    """No step is reported as committed before every rank has applied it."""
    apply_times = {}
    for event in select_events(history, "apply"):
        apply_times.setdefault((event["rank"], event["step"] + 1), event["time"])
    logged = [(event, event["step"], None) for event in select_logged(history, "commit")]
    for event, step, _ in list_commit_reports(scenario, history, model) + logged:
        times = [apply_times.get((rank, step), float("inf")) for rank in range(len(model.ranks))]
        if step and max(times) > event["time"]:
            yield f"step {step} was reported before every rank had applied it: {event}"


@register_period_check
def check_restores_newest(scenario, history, model, rewind):
    reports = list_commit_reports(scenario, history, model)
    reports += [(event, event["step"], None) for event in select_logged(history, "commit")]
    entry_times = {}
    for event in select_events(history, "enter"):
        entry_times.setdefault(event["generation"], event["time"])
    previous_step = 0
    for generation, step in find_start_steps(history).items():
        reported = [lowest for e, lowest, _ in reports if e["time"] < entry_times[generation]]
        if step < (newest := max([previous_step, *reported])):
            yield f"generation {generation} restored step {step} after a commit of step {newest}"
        previous_step = step


@register_period_check
def check_rewinds_exact(scenario, history, model, rewind):
    """The job resumes at the step of the rollback or the archive, and shows nothing newer."""
    if rewind is None:
        return
    apply_time = min((e["time"] for e in select_events(history, "apply")), default=math.inf)
    reports = list_commit_reports(scenario, history, model)
    restores = [(event, event["step"], None) for event in select_events(history, "restore")]
    for event, step, _ in reports + restores:
        if event["time"] < apply_time and step > rewind["step"]:
            yield f"{event} is newer than {rewind}"
    if restores and restores[0][1] < rewind["step"]:
        yield f"{restores[0][0]} is older than {rewind}"


@register_check
def check_exports_match_model(scenario, history, model):
    for event in select_events(history, "exported"):
        step = event["reply"]["step"]
        expected = [
            {
                "step": step,
                "array_digest": rank.state_digests[step].partition("-")[0],
                "output_digest": xxhash.xxh3_64_hexdigest(rank.output[: rank.output_sizes[step]]),
                "has_valid_checksums": True,
            }
            for rank in model.ranks
        ]
        if [{key: r[key] for key in expected[0]} for r in event["reply"]["ranks"]] != expected:
            yield f"expected {expected}: {event}"
    start_times = {event["start"] for event in select_events(history, "exported")}
    for event in select_events(history, "export"):
        if (event["error"] is None) != (event["start"] in start_times):
            yield f"the manifest and the exit code disagree: {event}"


@register_check
def check_restores_complete(scenario, history, model):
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
def check_fencing(scenario, history, model):
    """Each saved step comes from the newest generation that could have computed it."""
    for _, events in split_periods(history):
        restores = select_events(events, "restore")
        end_time = events[-1]["time"] if events else 0
        start_steps = find_lineage_steps(history, end_time)
        later = [e["generation"] for e in select_events(history, "restore") if e["time"] > end_time]
        states = [(e, e) for e in restores]
        states += [(e, e["reply"]) for e in select_replies(events, "state")]
        states += [(e, r) for e in select_events(events, "exported") for r in e["reply"]["ranks"]]
        for event, state in states:
            before_generation = event.get("generation", min(later, default=math.inf))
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
    rewinds = list_rewinds(history)
    pins = [
        pin
        for pin in select_replies(history, "pin")
        if not any(
            r["time"] > pin["time"] and (r["is_new_job"] or r["step"] < pin["step"])
            for r in rewinds
        )
    ]
    for event in list_final_reads(history, "checkpoints"):
        pinned_steps = {row["step"] for row in event["reply"] or () if row["pinned"]}
        if missing := {pin["step"] for pin in pins} - pinned_steps:
            yield f"the pinned steps {missing} are missing: {event}"
    for _, events in split_periods(history):
        had_two_checkpoints = False
        for event in select_replies(events, "checkpoints"):
            if had_two_checkpoints and len(event["reply"]) < 2:
                yield f"fewer than two checkpoints are retained: {event}"
            had_two_checkpoints = had_two_checkpoints or len(event["reply"]) >= 2


def is_deleted_output_read(event, rewinds, model):
    """Whether the read returned every byte that an overlapping rewind retains."""
    error = event["error"]
    if event["kind"] != "output" or "was rolled back" not in error or "Traceback" in error:
        return False
    sizes = model.ranks[event["rank"]].output_sizes
    return any(overlaps_rewind(event, [r]) and event["size"] >= sizes[r["step"]] for r in rewinds)


@register_check
def check_readable(scenario, history, model):
    """Local readers use the disks and always succeed. Others may fail while nodes are down."""
    final_reads = [event for kind in READS for event in list_final_reads(history, kind)]
    first_reply_time = min((e["time"] for e in select_replies(history, "status")), default=0)
    rewinds = list_rewinds(history)
    imports = [rewind for rewind in rewinds if rewind["is_new_job"]]
    for event in history:
        error = None if "url" in event else event.get("error")  # See check_archives_readable.
        if error is None or NO_CHECKPOINT in error or event["time"] < first_reply_time:
            continue
        # An import follows the deletion of the run directories. A rollback deletes only output.
        if overlaps_rewind(event, imports) or is_deleted_output_read(event, rewinds, model):
            continue
        is_local_read = scenario.is_local and event["kind"] in READS
        must_succeed = event in final_reads or is_local_read or event["kind"] == "rollback"
        # A refusal may quote the traceback of the job, but the command must print none of its own.
        has_crashed = "Traceback" in error.partition("error: the job is not running: failed")[0]
        if must_succeed or has_crashed or "CorruptionError" in error:
            yield f"a request failed: {event}"


@register_check
def check_commands_complete(scenario, history, model):
    """A command may be refused, but not left pending while the job still has step boundaries."""
    held_step = scenario.workload.step_count - 2
    hold_times = [e["time"] for e in select_events(history, "apply") if e["step"] == held_step]
    rewind_times = [r["time"] for r in list_rewinds(history) if r["step"] <= held_step]
    for event in select_events(history, "checkpoint", "stop", "drain", "pin"):
        needs_boundary = event["kind"] != "pin"
        rewind_time = max((t for t in rewind_times if t < event["start"]), default=0)
        is_held = any(rewind_time < t < event["start"] + 30 for t in hold_times)
        is_exempt = needs_boundary and is_held
        if "is pending after" in (event["error"] or "") and not is_exempt:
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
