"""Fixed fault schedules keep every promise, and the checker rejects doctored histories."""

import copy

import pytest

from tests.audit.checker import CHECKS, find_violations
from tests.audit.history import read_history, select_events
from tests.audit.model import compute_model
from tests.audit.recorder import record_scenario
from tests.audit.scenario import Episode, Scenario, create_workload

OPTIONS = ("--failure-timeout", "2", "--scrub-seconds", "1", "--checkpoint-steps", "5")
LOCAL_SCENARIO = Scenario(
    seed=1,
    workload=create_workload(1, world_size=3),
    is_local=True,
    options=(*OPTIONS, "--spares", "1", "--coordinators", "2"),
    episodes=(
        Episode(0.15, ("pin", "export")),
        Episode(0.1, ("kill_leader", "kill_worker"), damage="flip_fragment_bits"),
        Episode(0.2, ("kill_everything",)),
    ),
)
MACHINES_SCENARIO = Scenario(
    seed=2,
    workload=create_workload(2, world_size=3),
    is_local=False,
    options=OPTIONS,
    episodes=(Episode(0.2, ("kill_leader", "kill_agent"), damage="wipe_disks"),),
    uses_tls=True,
)


def record_run(scenario, directory):
    record_scenario(scenario, directory)
    return scenario, read_history(directory), compute_model(scenario.workload, directory)


@pytest.fixture(scope="module")
def local_run(tmp_path_factory):
    return record_run(LOCAL_SCENARIO, tmp_path_factory.mktemp("audit"))


def assert_promises_kept(scenario, history, model):
    assert find_violations(scenario, history, model) == {}
    fired = {e["name"] for e in select_events(history, "fault") if e["target"] is not None}
    assert fired == {n for e in scenario.episodes for n in (*e.faults, e.damage) if n}
    assert any(event["step"] for event in select_events(history, "restore"))


def test_local_schedule_keeps_promises(local_run):
    assert_promises_kept(*local_run)


def test_schedule_on_five_machines_keeps_promises(tmp_path):
    assert_promises_kept(*record_run(MACHINES_SCENARIO, tmp_path))


def find_last(history, kind):
    return select_events(history, kind)[-1]


def change_output(history):
    find_last(history, "output")["digest"] = "0" * 16


def retract_commit(history):
    find_last(history, "status")["reply"]["committed_step"] -= 1


def report_commit_early(history):
    event = next(e for e in select_events(history, "status") if e["error"] is None)
    event["reply"]["committed_step"] = 5


def restore_older_checkpoint(history):
    find_last(history, "restore").update(step=0, generations=[])


def restore_wrong_state(history):
    find_last(history, "restore")["digest"] = "0" * 16


def change_step_result(history):
    find_last(history, "apply")["digest"] = "0" * 16


def repeat_record(history):
    event = [e for e in select_events(history, "apply") if e["ids"]][-1]
    event["ids"].append(event["ids"][0])


def skip_record(history):
    [e for e in select_events(history, "apply") if e["ids"]][-1]["ids"].pop()


def save_step_of_old_generation(history):
    find_last(history, "state")["reply"]["generations"][-1] -= 1


def lose_final_checkpoint(history):
    history.remove(find_last(history, "state"))


def change_exported_array(history):
    find_last(history, "exported")["reply"]["ranks"][0]["array_digest"] = "0" * 16


def lose_export_manifest(history):
    history.remove(find_last(history, "exported"))


def insert_rewind(history, is_new_job):
    """Claim a rewind to step 0 at the last launch."""
    launch = find_last(history, "launch")
    rewind = {"kind": "rewind", "start": launch["time"], "time": launch["time"], "step": 0}
    history.insert(history.index(launch), rewind | {"is_new_job": is_new_job})
    return rewind


def ignore_rollback(history):
    insert_rewind(history, is_new_job=False)


def retract_imported_step(history):
    rewind, status = insert_rewind(history, is_new_job=True), find_last(history, "status")
    for index, step in enumerate([5, 0], 1):
        time = rewind["time"] + index * 1e-6
        reply = status["reply"] | {"committed_step": step}
        history.append(status | {"start": time, "time": time, "reply": reply})
    history.sort(key=lambda event: event["time"])


def lose_pin(history):
    del find_last(history, "checkpoints")["reply"][0]


def fail_verification(history):
    find_last(history, "verify")["error"] = "1 cannot be read"


def time_out_command(history):
    find_last(history, "pin")["error"] = "error: pin is pending after 60 s"


def stop_job(history):
    find_last(history, "exit")["code"] = 75


def leave_process(history):
    find_last(history, "end").update(kind="timeout", waiting_for="the end of every process")


EXPECTED_CHECKS = {
    change_output: "output_prefix",
    retract_commit: "commits_monotonic",
    report_commit_early: "commits_complete",
    restore_older_checkpoint: "restores_newest",
    restore_wrong_state: "restores_whole",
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
}


def test_each_check_rejects_a_doctored_history(local_run):
    """One test, so that parallel test processes do not each record the run."""
    scenario, history, model = local_run
    assert set(EXPECTED_CHECKS.values()) == set(CHECKS)
    for doctor_history, name in EXPECTED_CHECKS.items():
        doctored = copy.deepcopy(history)
        doctor_history(doctored)
        assert not list(CHECKS[name](scenario, history, model))
        assert list(CHECKS[name](scenario, doctored, model)), doctor_history.__name__
