"""Changes to a correct history, each with the check that must then reject it."""

import math

from tests.audit.history import select_events
from tests.audit.timeline import list_final_reads, list_manifests, select_logged


def find_last_event(history, kind):
    return select_events(history, kind)[-1]


def change_output(history):
    find_last_event(history, "output")["digest"] = "0" * 16


def append_decremented_status(history, field):
    """The last status stays, because no earlier poll need have seen its values."""
    status, time = find_last_event(history, "status"), history[-1]["time"] + 1
    reply = status["reply"] | {field: status["reply"][field] - 1}
    history.append(status | {"start": time, "time": time, "reply": reply})


def retract_commit(history):
    append_decremented_status(history, "committed_step")


def report_commit_early(history):
    event = next(e for e in select_events(history, "status") if e["error"] is None)
    event["reply"]["committed_step"] = 5


def commit_on_corrupt_base(history):
    event = find_last_event(history, "commit_after_corruption")
    event["corrupt_names"].append(event["reply"]["part_names"][-1][0])


def share_base(history):
    names = find_last_event(history, "state")["reply"]["part_names"]
    names.append(names[-1][:1])


def restore_older_checkpoint(history):
    find_last_event(history, "restore").update(step=0, generations=[])


def restore_wrong_state(history):
    find_last_event(history, "restore")["digest"] = "0" * 16


def change_step_result(history):
    find_last_event(history, "apply")["digest"] = "0" * 16


def repeat_record(history):
    event = [e for e in select_events(history, "apply") if e["ids"]][-1]
    event["ids"].append(event["ids"][0])


def skip_record(history):
    [e for e in select_events(history, "apply") if e["ids"]][-1]["ids"].pop()


def save_step_of_old_generation(history):
    find_last_event(history, "state")["reply"]["generations"][-1] -= 1


def lose_final_checkpoint(history):
    history.remove(find_last_event(history, "state"))


def change_exported_array(history):
    find_last_event(history, "exported")["reply"]["ranks"][0]["array_digest"] = "0" * 16


def lose_export_manifest(history):
    history.remove(find_last_event(history, "exported"))


def insert_rewind(history, is_new_job):
    """Claim a rewind to step 0 at the last launch."""
    launch = find_last_event(history, "launch")
    rewind = {"kind": "rewind", "start": launch["time"], "time": launch["time"], "step": 0}
    history.insert(history.index(launch), rewind | {"is_new_job": is_new_job})
    return rewind


def ignore_rollback(history):
    insert_rewind(history, is_new_job=False)


def retract_imported_step(history):
    rewind, status = insert_rewind(history, is_new_job=True), find_last_event(history, "status")
    for index, step in enumerate([5, 0], 1):
        time = rewind["time"] + index * 1e-6
        reply = status["reply"] | {"committed_step": step}
        history.append(status | {"start": time, "time": time, "reply": reply})
    history.sort(key=lambda event: event["time"])


def lose_pin(history):
    del find_last_event(history, "checkpoints")["reply"][0]


def fail_verification(history):
    find_last_event(history, "verify")["error"] = "1 cannot be read"


def time_out_command(history):
    find_last_event(history, "pin")["error"] = "error: pin is pending after 60 s"


def stop_job(history):
    find_last_event(history, "exit")["code"] = 75


def leave_process(history):
    find_last_event(history, "end").update(kind="timeout", waiting_for="the end of every process")


def retract_generation(history):
    append_decremented_status(history, "generation")


def ignore_logged_commit(history):
    """Only the event log shows a commit that the last generation did not restore."""
    commit = select_logged(history, "commit")[0]
    commit["step"] = find_last_event(history, "restore")["step"] + 1


def change_all_output(history):
    find_last_event(history, "all_output")["digest"] = "0" * 16


def lower_parity(history):
    find_last_event(history, "state")["reply"]["parity_counts"].append(1)


def commit_invalid_snapshot(history):
    history.append(select_logged(history, "commit")[-1] | {"kind": "invalid_snapshot"})


def apply_step_after_successor(history):
    first_entry = select_events(history, "enter")[0]
    find_last_event(history, "enter")["agent"] = first_entry["agent"]
    history.append(first_entry | {"kind": "apply"})


def change_hash_seed(history):
    find_last_event(history, "enter")["string_hash"] += 1


def reuse_process(history):
    find_last_event(history, "enter")["process"] = select_events(history, "enter")[0]["process"]


def repeat_two_steps_after_stop(history):
    """Claim that the kill of every process was a stop, and that it alone struck."""
    kill, restore = find_last_event(history, "fault"), find_last_event(history, "restore")
    applies = [
        e for e in select_events(history, "apply") if e["generation"] < restore["generation"]
    ]
    history[:] = select_events(history, "apply", "restore")
    history.append(kill | {"name": "stop", "start": 0, "time": restore["time"]})
    applies[-1]["step"] = restore["step"] + 1


def repeat_two_steps_after_drain(history):
    """The drain returns before the next generation starts, and no later fault explains that."""
    repeat_two_steps_after_stop(history)
    history[-1]["name"] = "drain"


def ignore_stop(history):
    commit = select_logged(history, "commit")[-1]
    error = "error: stop is pending after 60 s"
    history += [commit, commit, {"kind": "stop", "time": commit["time"] + 1, "error": error}]


def accept_wrong_token(history):
    history.append({"kind": "forbidden", "name": "status", "code": 0, "message": ""})


def run_despite_refusal(history):
    history.append({"kind": "refused_launch", "start": 0, "time": math.inf, "reason": "a change"})


def lose_variable(history):
    find_last_event(history, "apply")["variables"]["index"] = 0


def restore_uncommitted_snapshot(history):
    find_last_event(history, "restore")["step"] += 1


def commit_on_minority(history):
    node_ids = find_last_event(history, "accepted")["voters"][2:]
    history[:] = [event for event in history if event.get("node_id") not in node_ids]


def store_manifests_on_minority(history):
    node_ids = find_last_event(history, "accepted")["storage_nodes"][1:]
    history[:] = [e for e in history if e["kind"] != "catalog" or e["node_id"] not in node_ids]


def set_verified(history, manifest_event, is_verified):
    for event in history:
        if event["kind"] == "accepted" and event["manifest"] == manifest_event["manifest"]:
            event["is_verified"] = is_verified


def omit_reference_digests(history):
    set_verified(history, list_manifests(history)[0], False)


def verify_final_manifest(history):
    set_verified(history, list_manifests(history)[-1], True)


def create_logged_event(history, name):
    """Return an event of the generation before the last restore, directly before that restore."""
    restore = find_last_event(history, "restore")
    return restore | {"kind": "logged", "event": name, "generation": restore["generation"] - 1}


def ignore_local_set(history):
    """The commit rules out a pending milestone, which would justify the restore."""
    commit, snapshot = (create_logged_event(history, name) for name in ("commit", "snapshot"))
    snapshot["step"] += 1
    history[:] = [commit, snapshot, find_last_event(history, "restore")]


def repeat_trial_restore(history):
    trial = create_logged_event(history, "trial")
    history[:] = [trial | {"restored_step": trial["step"]}] * 2


def skip_trial_steps(history):
    history[:] = [
        create_logged_event(history, "trial") | {"restored_step": 0},
        *select_events(history, "restore"),
    ]


def step_after_held_commit(history):
    commit = select_logged(history, "commit")[-1]
    commit["step"] -= 2


def ignore_move(history):
    move = create_logged_event(history, "move") | {"moves": [{"rank": 0}]}
    restore = find_last_event(history, "restore")
    entries = [e | {"kind": "enter", "rank": 0, "agent": "host:1"} for e in (move, restore)]
    history[:] = [*entries, move, restore]


def send_plaintext(history):
    history.append({"kind": "traffic", "has_plaintext": True})


def sync_other_record(history):
    history.append(find_last_event(history, "accepted") | {"digest": "0" * 16})


def omit_read_back(history):
    for event in select_events(history, "read_back"):
        event["fragments"].pop()


def omit_presence_check(history):
    for event in select_events(history, "present"):
        event["fragments"].pop(0)


def step_after_lost_variable(history):
    event = find_last_event(history, "apply")
    loss = {"kind": "variable_lost", "time": event["time"] + 1e-6, "generation": 0}
    history.insert(history.index(event) + 1, loss)


def change_archived_output(history):
    find_last_event(history, "archive_read")["reply"]["output_digest"] = "0" * 16


def archive_discarded_step(history):
    find_last_event(history, "archive_read")["reply"]["generations"][-1] -= 1


def archive_uncommitted_step(history):
    find_last_event(history, "archive_record")["steps"][-1] += 1


def fail_archive_verification(history):
    find_last_event(history, "archive_verify")["error"] = "1 cannot be read"


def delete_archived_file(history):
    record = find_last_event(history, "archive_record")
    history.append({"kind": "archive_deletion", "url": record["url"], "name": record["files"][-1]})


def keep_first_archive_record(history):
    first_record = select_events(history, "archive_record")[0]
    find_last_event(history, "archive_verify")["files"] += first_record["files"]


def report_unarchived_step(history):
    find_last_event(history, "status")["reply"]["archive"]["step"] += 1


def lose_milestone(history):
    list_final_reads(history, "archive_read")[0]["reply"]["milestones"].pop()


def skip_milestone(history):
    step = find_last_event(history, "archive_record")["milestones"][0]
    history[:] = [event for event in history if event.get("step") != step]


def lose_failure_counts(history):
    commit = select_logged(history, "commit")[-1]
    history.append(commit | {"event": "failure", "cause": "coordinator", "machines": ["unlisted"]})


def count_extra_failure(history):
    failure_count = len(select_logged(history, "failure"))
    find_last_event(history, "status")["reply"]["failure_count"] = failure_count + 1


def exceed_active_time(history):
    lost_time = find_last_event(history, "status")["reply"]["lost_time"]
    lost_time["seconds"] = lost_time["active_seconds"] + 1


EXPECTED_CHECKS = {
    change_archived_output: "archives_match_model",
    archive_discarded_step: "archives_match_model",
    archive_uncommitted_step: "commits_durable",
    fail_archive_verification: "archives_readable",
    delete_archived_file: "archive_files_kept",
    keep_first_archive_record: "archives_pruned",
    report_unarchived_step: "archives_current",
    lose_milestone: "milestones_kept",
    skip_milestone: "milestones_not_skipped",
    lose_failure_counts: "failures_counted",
    count_extra_failure: "failures_counted",
    exceed_active_time: "lost_time_bounded",
    sync_other_record: "records_identical",
    omit_read_back: "fragments_confirmed",
    omit_presence_check: "fragments_confirmed",
    step_after_lost_variable: "lost_variables_refused",
    lose_variable: "variables_restored",
    restore_uncommitted_snapshot: "commits_durable",
    commit_on_minority: "commits_durable",
    store_manifests_on_minority: "manifests_on_majority",
    omit_reference_digests: "manifests_verified",
    verify_final_manifest: "manifests_verified",
    ignore_local_set: "local_sets_used",
    repeat_trial_restore: "trial_once",
    skip_trial_steps: "trial_once",
    step_after_held_commit: "held_commits_last",
    ignore_move: "moves_complete",
    send_plaintext: "traffic_encrypted",
    change_output: "output_prefix",
    retract_commit: "commits_monotonic",
    report_commit_early: "commits_complete",
    restore_older_checkpoint: "restores_newest",
    restore_wrong_state: "restores_complete",
    change_step_result: "states_match_model",
    repeat_record: "exactly_once",
    skip_record: "exactly_once",
    save_step_of_old_generation: "fencing",
    lose_final_checkpoint: "final_result",
    change_exported_array: "exports_match_model",
    lose_export_manifest: "exports_match_model",
    ignore_rollback: "rewinds_exact",
    retract_imported_step: "imports_monotonic",
    lose_pin: "retention",
    fail_verification: "readable",
    time_out_command: "commands_complete",
    stop_job: "unattended",
    leave_process: "unattended",
    retract_generation: "generations_monotonic",
    ignore_logged_commit: "restores_newest",
    change_all_output: "all_output_consistent",
    commit_on_corrupt_base: "objects_verified",
    share_base: "objects_verified",
    lower_parity: "parity_kept",
    commit_invalid_snapshot: "invalid_snapshots_aborted",
    apply_step_after_successor: "processes_fresh",
    reuse_process: "processes_fresh",
    change_hash_seed: "hashes_equal",
    repeat_two_steps_after_stop: "planned_stops_exact",
    repeat_two_steps_after_drain: "planned_stops_exact",
    ignore_stop: "stops_not_ignored",
    accept_wrong_token: "refusals_hold",
    run_despite_refusal: "refusals_hold",
}
