"""Checks of every manifest that a storage node synced, of local snapshots and of the trial."""

from collections import defaultdict

from tests.audit.history import GENERATION_STRIDE, select_events
from tests.audit.registry import register_check
from tests.audit.timeline import (
    add_catalog_parts,
    find_next_restore,
    list_disturbances,
    list_manifests,
    list_rewinds,
    overlaps_interval,
    select_logged,
    select_replies,
)

STOP_TIMEOUT_FACTOR = 4
WORKER_FAULTS = (
    "kill_worker",
    "pause_worker",
    "suspend_worker_forever",
    "signal_standby",
    "kill_worker_during_overlap",
)


@register_check
def check_commits_durable(scenario, history, model):
    """No commit is logged and no rank restores until a majority has synced that manifest.

    The record must be of the event's own generation, so no step runs from a local snapshot that
    is not committed, or before the write-back.
    """
    acceptors, durable = defaultdict(set), set()
    for event in history:
        if event["kind"] == "accepted":
            node_ids = acceptors[event["generation"], event["step"]]
            node_ids.add(event["node_id"])
            if 2 * len(node_ids.intersection(event["voters"])) > len(event["voters"]):
                durable.add((event["generation"], event["step"]))
        needs_commit = event["kind"] == "restore" or event.get("event") == "commit"
        if needs_commit and (event["generation"], event["step"]) not in durable:
            yield f"no majority had synced the manifest before {event}"
        if event["kind"] == "archive_record" and set(event["steps"]) - {s for _, s in durable}:
            yield f"the archived steps {event['steps']} were not all committed"


@register_check
def check_manifests_on_majority(scenario, history, model):
    """No node accepts a record until a majority of all storage nodes has its manifest files."""
    holders = defaultdict(set)
    for event in select_events(history, "catalog", "accepted"):
        if event["kind"] == "catalog":
            holders[event["catalog"]].add(event["node_id"])
        elif event["catalog"]:
            node_ids = event["storage_nodes"]
            if 2 * len(holders[event["catalog"]].intersection(node_ids)) <= len(node_ids):
                yield f"no majority had synced the manifest files before {event}"


@register_check
def check_records_identical(scenario, history, model):
    """One version has one content on every node, whether it arrived whole or as a patch."""
    digests = {}
    for event in select_events(history, "accepted"):
        if digests.setdefault(event["version"], event["digest"]) != event["digest"]:
            yield f"another node synced the digest {digests[event['version']]}: {event}"


@register_check
def check_fragments_confirmed(scenario, history, model):
    """Before a manifest is synced, each holder has read its fragment and then found it present."""
    read_names, confirmed_names, manifests = set(), set(), {None}
    for event in select_events(add_catalog_parts(history), "read_back", "present", "accepted"):
        if event["kind"] == "read_back":
            read_names.update(event["fragments"])
        elif event["kind"] == "present":
            confirmed_names.update(read_names.intersection(event["fragments"]))
        elif event["manifest"] not in manifests:
            manifests.add(event["manifest"])
            if names := set(event["fragments"]) - confirmed_names:
                yield f"manifest {event['manifest']} names the unconfirmed {sorted(names)}"


@register_check
def check_objects_verified(scenario, history, model):
    """A manifest names no part that was corrupt before its snapshot, nor one of the previous."""
    for event in select_events(history, "commit_after_corruption"):
        if names := set(event["reply"]["part_names"][-1]) & set(event["corrupt_names"]):
            yield f"the checkpoint of step {event['reply']['step']} names corrupt {sorted(names)}"
    rewound_steps = {rewind["step"] for rewind in list_rewinds(history)}
    for event in select_replies(history, "state"):
        *older, newest = map(set, event["reply"]["part_names"])
        # After a rollback, the checkpoint before the newest may be a much older, pinned one.
        if older and newest & older[-1] and event["reply"]["step"] not in rewound_steps:
            yield f"the two newest checkpoints share {sorted(newest & older[-1])}"


@register_check
def check_manifests_verified(scenario, history, model):
    """A manifest has the digests of its next step, which every rank has run.

    The exceptions are the final manifest, and a stop whose next step failed or timed out.
    """
    apply_times = defaultdict(list)
    for event in select_events(history, "apply"):
        apply_times[event["generation"], event["step"]].append(event["time"])
    for event in list_manifests(history):
        # A commit on demand and an import hold the snapshots of an earlier generation.
        step = event["step"]
        generations = [g for g, s in apply_times if s == step - 1 and g <= event["generation"]]
        generation = max(generations, default=0)
        if (
            not generation
            or generation // GENERATION_STRIDE < event["generation"] // GENERATION_STRIDE
        ):
            continue
        if event["is_verified"]:
            times = [
                time for time in apply_times.get((generation, step), ()) if time < event["time"]
            ]
            if len(times) < scenario.workload.world_size:
                yield f"only {len(times)} ranks had run the step after the verified {event}"
        elif scenario.has_replay_check and step < scenario.workload.step_count:
            seconds = event["time"] - min(apply_times[generation, step - 1])
            if not _may_be_unverified(scenario, history, event, seconds):
                yield f"a manifest is unverified {seconds:.1f} s after its boundary: {event}"


def _may_be_unverified(scenario, history, manifest, seconds):
    """seconds is the time since the manifest's boundary."""
    kinds = {
        event["kind"]
        for event in select_events(history, "hold", "exception", "crash")
        if event["generation"] == manifest["generation"] and event["time"] < manifest["time"]
    }
    timeout = STOP_TIMEOUT_FACTOR * scenario.failure_timeout
    return "hold" in kinds and ("exception" in kinds or "crash" in kinds or seconds >= timeout)


def list_intact_local_sets(history):
    """Return (snapshot, restore) for the generations that ended by faults of workers alone."""
    disturbances = [
        event
        for event in list_disturbances(history)
        if event.get("name") not in (*WORKER_FAULTS, "hang", "raise")
        and event["kind"] != "user_fault"
        and event.get("cause") != "straggler"
    ]
    disturbances += select_logged(history, "trial")
    disturbances += [e for e in select_logged(history, "abort") if "timeout" in e["message"]]
    newest = {event["generation"]: event for event in select_logged(history, "snapshot")}
    return [
        (snapshot, restore)
        for generation, snapshot in newest.items()
        if (restore := find_next_restore(history, generation))
        and not overlaps_interval(disturbances, snapshot["time"], restore["time"])
    ]


@register_check
def check_local_sets_used(scenario, history, model):
    """After a failure that loses no memory, the job resumes from its newest local snapshots.

    If they are past a milestone that was still being uploaded, it resumes from that one.
    check_milestones_not_skipped forbids a later step.
    """
    for snapshot, restore in list_intact_local_sets(history):
        generation = snapshot["generation"]
        commits = [*select_logged(history, "commit"), *select_events(history, "restore")]
        committed_step = max(
            (e["step"] for e in commits if e["generation"] == generation), default=0
        )
        lowest_step = min(snapshot["step"], scenario.find_next_milestone(committed_step))
        if restore["step"] < lowest_step:
            yield f"step {restore['step']} was restored after {snapshot}"


@register_check
def check_trial_once(scenario, history, model):
    """A job has at most one trial restore, which is no failure and needs the replay check.

    It is repeated only if the job failed before its next commit, and so left it unverified, or
    once after each resume from a manifest without digests, which has no replay check.
    """
    failed_generations = {
        event["generation"]
        for event in select_logged(history, "failure")
        if event["cause"] != "coordinator"  # That one is logged by the next generation.
    }
    job_indexes, previous_generations = set(), {}
    unverified = [e for e in select_events(history, "accepted") if e.get("is_verified") is False]
    for event in select_logged(history, "trial"):
        job_index = event["generation"] // GENERATION_STRIDE
        if any(
            manifest["step"] == restore["step"] and manifest["time"] < restore["time"]
            for restore in select_events(history, "restore")
            if previous_generations.get(job_index, 0) < restore["generation"] <= event["generation"]
            for manifest in unverified
        ):
            job_indexes.discard(job_index)
        previous_generations[job_index] = event["generation"]
        if job_index in job_indexes or not scenario.has_replay_check:
            yield f"an unexpected trial restore: {event}"
        ends = [e for e in history if e.get("event") in ("commit", "outcome")]
        ends = [e for e in ends if e["time"] > event["time"] and e.get("state") != "stopped"]
        if not ends or ends[0].get("state") != "failed":
            job_indexes.add(job_index)
        if event["generation"] in failed_generations:
            yield f"a trial restore counted as a failure: {event}"
        restore = find_next_restore(history, event["generation"])
        if restore and restore["step"] > event["restored_step"]:
            yield f"step {restore['step']} was restored after {event}"
