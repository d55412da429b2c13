"""A job with several loops resumes exactly in each of them, and between them."""

import json
import random
from pathlib import Path

import pytest

import stepmark
from stepmark.data.resizing import PHASES_SETTING, check_resizable
from stepmark.errors import MismatchError
from tests.cluster.harness import run_command

JOBS = Path(__file__).with_name("phase_jobs.py")
OPTIONS = {"storage_nodes": 3, "checkpoint_seconds": 3600, "step_timeout": 3600}


def compute_expected_total(last_steps):
    """The job's arithmetic on 2 ranks, without Stepmark."""
    generators = random.Random(0), random.Random(1)

    def draw_sum(factor=1.0):
        return factor * generators[0].random() + factor * generators[1].random()

    weight = momentum = 0.0
    for step in range(6):
        weight += draw_sum() * step
    scale = draw_sum(weight + weight + weight) / 6
    weight *= 0.5
    for step in range(10, 14):
        momentum = momentum * 0.5 + draw_sum() * step
        weight += scale * momentum
    total = momentum
    for _ in range(last_steps):
        total += weight * draw_sum()
    return total


def run_job(cluster, name="train", settings=None, **options):
    argument = json.dumps({"directory": str(cluster.run_dir.parent)} | (settings or {}))
    return cluster.run(f"{JOBS}:{name}", argument, **OPTIONS | {"workers": 2} | options)


def check_result(cluster, last_steps=5):
    assert stepmark.load_state(cluster.run_dir) == {"total": compute_expected_total(last_steps)}
    phases = {"first": range(6), "second": range(10, 14), "third": range(last_steps)}
    lines = [f"{name} {step}" for name, steps in phases.items() for step in steps]
    assert cluster.read_output(1).decode().splitlines() == lines


def test_kills_in_and_between_phases_change_nothing(cluster):
    """The milestone of step 6 lies between two phases."""
    kills = ["first-4", "between", "second-12", "third-3", "third-4"]
    run_job(cluster, settings={"kills": kills}, milestone_steps=3)
    check_result(cluster)
    start_steps = [(cluster.run_dir.parent / f"killed-{name}").read_text() for name in kills]
    assert start_steps == ["None", "3", "3", "6", "12"]


def test_stored_job_is_extended_rolled_back_and_imported(create_cluster, tmp_path):
    cluster, archive = create_cluster(), tmp_path / "archive"
    run_job(cluster, milestone_steps=4)
    settings = {"last_steps": 7}
    run_job(cluster, settings=settings, milestone_steps=4, allow_change="args")
    check_result(cluster, 7)
    run_command("archive", archive, "--dir", cluster.run_dir)
    imported = create_cluster("imported")
    run_job(imported, settings={"last_steps": 8}, from_archive=archive, allow_change="args")
    check_result(imported, 8)

    run_job(
        cluster, settings={"first_steps": 50}, allow_change="args", exit_code=1, milestone_steps=4
    )
    assert "step count cannot change from 99 to 50" in cluster.read_log()
    run_job(cluster, settings=settings, workers=1, allow_change="workers", exit_code=1)
    assert "cannot be divided between 1 workers" in cluster.read_log()
    result = run_command("records", "--step", 1, "--dir", cluster.run_dir, check=False)
    assert b"the job has several phases" in result.stderr

    run_command("rollback", "--step", 4, "--dir", cluster.run_dir)
    run_job(cluster, allow_change="args")
    check_result(cluster)


@pytest.mark.parametrize(
    ("case", "message"),
    [
        ("changed variable", 'process_local=["total"]'),
        ("step local", "the local misuse_phases.loss was bound by a step of a finished phase"),
        ("no last phase", "returned after a loop with last_phase=False"),
        ("empty last phase", "the last phase has no step"),
    ],
)
def test_job_that_could_not_resume_fails_in_its_first_run(cluster, case, message):
    run_job(cluster, "misuse_phases", {"case": case}, workers=1, exit_code=1)
    assert message in cluster.read_log()


def test_other_value_between_phases_refuses_the_resume(cluster):
    run_job(cluster, "misuse_phases", {"case": "none"}, workers=1)
    run_job(cluster, "misuse_phases", {"case": "none"}, workers=1, exit_code=1)
    assert 'process_local=["rate"]' in cluster.read_log()


def test_resize_with_an_appended_phase_and_more_epochs_of_a_finished_one_are_refused(cluster):
    options = {"workers": 1, "allow_change": ["args", "phases", "workers"]}
    run_job(cluster, "pack_in_phases", {"epochs": 1, "is_last": True}, workers=1)
    settings = {"epochs": 1, "is_last": False}
    run_job(cluster, "pack_in_phases", settings, **options | {"workers": 2}, exit_code=1)
    assert "cannot be divided between 2 workers" in cluster.read_log()
    run_job(cluster, "pack_in_phases", settings, **options)
    run_job(cluster, "pack_in_phases", settings | {"epochs": 3}, **options, exit_code=1)
    assert "epochs cannot change from 1 to 3" in cluster.read_log()


def test_packed_job_that_stopped_after_the_end_of_a_stream_gets_more_epochs(cluster):
    run_job(
        cluster, "pack_uneven_documents", {"epochs": 1}, workers=1, stop_at_step=3, exit_code=75
    )
    run_job(cluster, "pack_uneven_documents", {"epochs": 2}, workers=1, allow_change=["args"])
    assert cluster.read_output() == b"2112" + b"1" * 12


@pytest.mark.xfail(strict=True, raises=MismatchError, reason="a known issue: phases fix the count")
def test_job_with_phases_is_resizable():
    check_resizable({"dataset": "range(0, ..., 1)", PHASES_SETTING: "several"}, 2)
