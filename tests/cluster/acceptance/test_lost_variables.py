"""A resume that would lose a variable is refused."""

import json

import pytest

import stepmark
from tests.cluster.acceptance.support import JOB_DIRECTORY, ControlledJob
from tests.cluster.harness import Cluster, read_command_output, run_command
from tests.fixtures.create_fixtures import FIXTURE_DIRECTORY
from tests.fixtures.test_stored_runs import MACHINE_SETTINGS, extract_fixture

SOURCE = """
import time

from jobs import CONTROL, append_line, pass_gate

def train(worker):
    step_count, first_step = map(int, worker.args)
    even_total = odd_total = printed_count = 0
    for step in worker.steps({}, range(step_count), process_local=DECLARED):
        pass_gate(worker, f"step-{step}")
        append_line("executed", worker.generation, worker.rank, step)
        printed_count += 1
        even_total += step >= first_step and worker.rank == 0
        odd_total += step >= first_step and worker.rank == 1
        worker.emit(b"%d " % step)
        time.sleep(0.02 * (CONTROL / "slow").exists())
    pass_gate(worker, "end")
"""
NAMES = ["even_total", "odd_total"]
REFUSAL = "no checkpoint holds the value of even_total, odd_total"
DECLARATION = 'worker.steps(..., process_local=["printed_count", "even_total", "odd_total"])'
OUTPUT = b"0 1 2 3 4 5 6 7 "


def write_job(path, declared_names=()):
    path.write_text(SOURCE.replace("DECLARED", repr(["printed_count", *declared_names])))


@pytest.fixture
def script(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(JOB_DIRECTORY))
    write_job(path := tmp_path / "totals.py")
    return path


@pytest.fixture
def options(script):
    """Rank 2 changes no undeclared variable."""
    return {"target": f"{script}:train", "workers": 3, "checkpoint_steps": 4}


@pytest.fixture
def imported_job(tmp_path):
    job = ControlledJob(Cluster(tmp_path / "imported"))
    yield job
    job.cluster.kill()


def test_first_checkpoint_and_new_launches_fail_until_the_variables_are_declared(
    job, imported_job, script, options, tmp_path
):
    job.hold_at("step-5")
    log = job.start(8, 0, **options).wait(1).read_log()
    assert f"step 4 after a failure: {REFUSAL}" in log and log.count(DECLARATION) == 1
    assert job.cluster.read_output(1) == OUTPUT[:8] and not job.cluster.read_events("failure")
    executed = job.read_lines("executed")
    log = job.run(8, 0, exit_code=1, **options)
    assert REFUSAL in log and DECLARATION in log
    assert job.read_lines("executed") == executed

    job.call("archive", tmp_path / "archive")
    log = imported_job.run(8, 0, exit_code=1, from_archive=tmp_path / "archive", **options)
    assert REFUSAL in log and not imported_job.read_lines("executed")

    write_job(script, NAMES)
    assert "_total" not in job.run(8, 0, allow_change="code", **options)
    assert job.cluster.read_output(1) == OUTPUT
    assert job.read_json("status")["lost_variables"] == []


def test_change_in_the_final_snapshot_warns_once_and_finishes_but_cannot_run_again(job, options):
    assert job.run(8, 4, **options).count(DECLARATION) == 1
    assert job.read_json("status")["unsaved_variables"] == NAMES
    assert REFUSAL in job.run(8, 4, exit_code=1, **options)


def test_recovery_after_the_last_checkpoint_is_refused(job, options):
    job.hold_at("end")
    job.start(8, 4, **options)
    job.wait_at_gate(8)
    job.cluster.kill_node(rank=2)
    assert f"cannot resume from step 8: {REFUSAL}" in job.cluster.wait(1).read_log()


def test_loss_that_release_0_3_0_recorded_is_reported_and_refused(job, tmp_path):
    archive = extract_fixture("release-0.3.0-lost-variable.tar.xz", tmp_path) / "archive"
    options = {"target": f"{FIXTURE_DIRECTORY}/stored_lost_job.py:train", "workers": 1}
    options["allow_change"] = [*MACHINE_SETTINGS, "code", "args"]
    recorded = [{"name": "start", "step": 4, "is_declared": False}]
    loss = "a recovery lost the value of start (at step 4)"
    log = job.run(exit_code=1, from_archive=archive, **options)
    refusal = "a recovery of release 0.3.0 lost the value of start"
    assert refusal in log

    status = read_command_output("status", "--dir", job.cluster.run_dir).decode()
    assert f"\nwarning: {loss}\n" in status
    assert job.read_json("verify")["lost_variables"] == recorded
    for command in (
        ["verify"],
        ["output"],
        ["export", tmp_path / "export"],
        ["archive", tmp_path / "copy"],
    ):
        assert loss in job.call(*command).stderr.decode()
    manifest = json.loads((tmp_path / "export" / "manifest.json").read_text())
    assert manifest["lost_variables"] == recorded

    with pytest.warns(UserWarning, match="a recovery lost the value of start"):
        assert stepmark.load_state(archive) == {"total": sum(range(8))}
    assert refusal in job.run("start", exit_code=1, **options)


LATE_LOCAL_SOURCE = """
import time

def train(worker):
    state = {"total": 0}
    for step in worker.steps(state, range(10**6)):
        time.sleep(0.02)
        if CONDITION:
            threshold = ["2"]
        if step >= 150:
            state["total"] += int(threshold[0])
"""


def test_late_local_fails_a_further_trial_which_is_repeated_after_the_remedy(job, script, options):
    options |= {"workers": 1, "checkpoint_steps": 10, "trial_restore_seconds": 0.5}
    script.write_text(LATE_LOCAL_SOURCE.replace("CONDITION", "step == 150"))
    assert "'threshold'" in job.run(exit_code=1, **options)
    trials = job.cluster.read_events("trial")
    assert trials[-1]["restored_step"] > 150
    script.write_text(LATE_LOCAL_SOURCE.replace("CONDITION", "step >= 150"))
    job.start(allow_change="code", **options)

    def has_passed_next_trial(status):
        new_trials = job.cluster.read_events("trial")[len(trials) :]
        return new_trials and status.step > new_trials[0]["step"] + 1

    job.cluster.wait_for_status(has_passed_next_trial)


@pytest.mark.parametrize("first_step", [0, 39])
def test_check_refuses_a_change_in_any_step(job, script, monkeypatch, first_step):
    monkeypatch.setenv("CONTROL_DIRECTORY", str(job.directory))
    command = ("check", f"{script}:train", "--workers", 2, "--", 40, first_step)
    result = run_command(*command, check=False)
    text = result.stdout.decode()
    assert result.returncode == 1 and "killed " not in text
    assert all(expected in text for expected in ("REFUSED", REFUSAL, DECLARATION))
