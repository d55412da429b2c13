"""deploy/slurm.sbatch, with an `srun` that returns the highest exit code, as Slurm's does."""

import os
import shlex
import subprocess
import time
from pathlib import Path
from unittest.mock import patch

import msgspec
import pytest

from tests.cluster.acceptance.machines import Machines

SCRIPT = Path(__file__).parents[3] / "deploy" / "slurm.sbatch"
PROGRAMS = {
    "scontrol": """case "$1 $2" in
        requeue*) echo >>requeued ;;
        "show job") echo "   ${JOB_FIELDS-JobState=RUNNING Reason=None}" NodeList=now ;;
        *) [ "${3-}" ] || NODES="a b c"; printf '%s\\n' ${NODES-a b c} ;;
        esac""",
    "scancel": "touch cancelled",
    # The job runs until its last task has exited.
    "stepmark": """if [ "$1" = status ]; then
            codes=($EXIT_CODES); [ $((SLURM_NODEID + 1)) -lt ${#codes[@]} ] && echo running; exit
        fi; echo "${STEPMARK_CREATE_DEADLINE-none}" "${@@Q}"; exit $TASK_EXIT_CODE""",
    "srun": """while [ "$1" != bash ]; do shift; done; index=0 highest=0
        for code in $EXIT_CODES; do
            env SLURM_NODEID=$((index++)) SLURMD_NODENAME=a TASK_EXIT_CODE=$code "$@"
            highest=$(($? > highest ? $? : highest))
        done; exit $highest""",
}


def run_script(directory, exit_codes, *arguments, script=SCRIPT, **environment):
    for name, text in PROGRAMS.items():
        (directory / name).write_text(f"#!/bin/bash\n{text}\n")
        (directory / name).chmod(0o700)
    environment |= {"SLURM_JOB_NAME": "job", "SLURM_JOB_ID": "1", "EXIT_CODES": exit_codes}
    environment["PATH"] = f"{directory}:{os.environ['PATH']}"
    command = ["bash", script, *arguments]
    return subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True)


@pytest.mark.parametrize(
    ("exit_codes", "expected"),
    [
        ("137 75 75", 75),
        ("1 75 137", 75),
        ("137 0 0", 0),
        ("75 0 0", 0),
        ("0 0 75", 0),
        ("75 1 1", 1),
        ("137 137 137", 137),
    ],
)
def test_result_is_that_of_the_job_and_not_of_an_earlier_task(tmp_path, exit_codes, expected):
    assert run_script(tmp_path, exit_codes).returncode == expected
    assert (tmp_path / "requeued").exists() == (expected == 75)


@pytest.mark.parametrize(
    "srun",
    [
        # A real srun waits for a dead node's task until the time limit kills the script.
        PROGRAMS["srun"].replace("exit $highest", "kill -KILL $PPID"),
        f"kill -KILL $PPID; {PROGRAMS['srun']}",
    ],
    ids=["node_fails_before_the_time_limit", "batch_host_fails"],
)
def test_stopped_job_is_requeued_after_a_node_failure(tmp_path, monkeypatch, srun):
    monkeypatch.setitem(PROGRAMS, "srun", srun)
    run_script(tmp_path, "75 75")
    assert (tmp_path / "requeued").exists()


def test_requeues_of_a_finished_job_are_limited_for_each_submission(tmp_path):
    log = tmp_path / "runs" / "job" / "node-1" / "events.jsonl"
    log.parent.mkdir(parents=True)
    event = msgspec.json.encode({"event": "outcome", "state": "finished"}) + b"\n"
    for index, expected_count in enumerate((1, 2, 2, 3, 4, 4)):
        with patch.dict(PROGRAMS, srun=f"cp next {log}; {PROGRAMS['srun']}"):
            (tmp_path / "next").write_bytes(event * (index + 1))
            assert (
                run_script(tmp_path, "75 75", SLURM_RESTART_COUNT=str(index % 3)).returncode == 75
            )
        assert len((tmp_path / "requeued").read_text()) == expected_count
        for path in tmp_path.glob("runs/job/*.requeued"):  # Each submission has another job id.
            path.rmdir()


def log_finish_in_srun(directory, monkeypatch, srun=PROGRAMS["srun"]):
    log = directory / "runs" / "job" / "node-1" / "events.jsonl"
    log.parent.mkdir(parents=True)
    event = msgspec.json.encode({"event": "outcome", "state": "finished"}).decode()
    monkeypatch.setitem(PROGRAMS, "srun", f"echo {shlex.quote(event)} >{log}; {srun}")
    # A command exits after the coordinators, so `status` gets no answer.
    monkeypatch.setitem(PROGRAMS, "stepmark", '[ "$1" = node ] || exit 1; exit $TASK_EXIT_CODE')


@pytest.mark.parametrize("exit_codes", ["75 0 0", "0 75 0", "0 0 75"])
def test_task_that_starts_after_the_finish_causes_no_requeue(tmp_path, monkeypatch, exit_codes):
    log_finish_in_srun(tmp_path, monkeypatch)
    assert run_script(tmp_path, exit_codes).returncode == 0
    assert not (tmp_path / "requeued").exists()


def test_failed_archive_copy_is_requeued_without_the_batch_host(tmp_path, monkeypatch):
    log_finish_in_srun(tmp_path, monkeypatch, f"kill -KILL $PPID; {PROGRAMS['srun']}")
    run_script(tmp_path, "75", SLURMD_NODENAME="b", NODES="a")
    assert (tmp_path / "requeued").exists()


def test_last_failed_archive_copy_releases_the_nodes_without_the_batch_host(tmp_path, monkeypatch):
    log_finish_in_srun(tmp_path, monkeypatch, f"kill -KILL $PPID; {PROGRAMS['srun']}")
    (tmp_path / "runs" / "job" / "finish-limit").write_text("1\n")
    run_script(tmp_path, "75", SLURMD_NODENAME="b", NODES="a", SLURM_RESTART_COUNT="2")
    assert (tmp_path / "cancelled").exists() and not (tmp_path / "requeued").exists()


@pytest.mark.parametrize(
    ("arguments", "is_requeued"),
    [
        (["--stop-at-step", "10"], False),
        (["--stop-at-step=10", "--create"], False),
        (["--stop-at-step", "1_0"], False),
        (["--stop-at-step=+010"], False),
        (["--stop-at-step", "1"], True),
        (["--", "--stop-at-step", "10"], True),
    ],
)
def test_job_is_not_requeued_at_its_stop_step(tmp_path, monkeypatch, arguments, is_requeued):
    log = tmp_path / "runs" / "job" / "node-1" / "events.jsonl"
    log.parent.mkdir(parents=True)
    event = msgspec.json.encode({"event": "outcome", "state": "stopped", "committed_step": 10})
    srun = f"echo {shlex.quote(event.decode())} >{log}; {PROGRAMS['srun']}"
    monkeypatch.setitem(PROGRAMS, "srun", srun)
    assert run_script(tmp_path, "75 75", *arguments).returncode == 75
    assert (tmp_path / "requeued").exists() == is_requeued


def test_cancelled_job_is_not_requeued(tmp_path):
    run_script(tmp_path, "75 75", JOB_FIELDS="JobState=COMPLETING Reason=None")
    assert not (tmp_path / "requeued").exists()


def test_stop_that_outlasts_the_time_limit_is_requeued_once(tmp_path, monkeypatch):
    program = "kill -TERM $PPID; until [ -e requeued ] || ((SECONDS > 30)); do sleep 0.02; done"
    monkeypatch.setitem(PROGRAMS, "stepmark", f"{program}; exit 137")
    run_script(tmp_path, "137 137", JOB_FIELDS="JobState=COMPLETING Reason=TimeLimit")
    assert (tmp_path / "requeued").read_text() == "\n"


def test_warning_reaches_only_the_command_as_sigterm(tmp_path, monkeypatch):
    program = "trap 'exit 75' TERM; kill -URG $PPID; while ((SECONDS < 30)); do sleep 0.02; done"
    monkeypatch.setitem(PROGRAMS, "stepmark", f'[ "$1" = node ] || exit 1; {program}')
    assert run_script(tmp_path, "0").returncode == 75


@pytest.mark.parametrize(("nodes", "expected"), [("a b c", False), ("a c", True)])
def test_finished_job_releases_its_nodes_without_the_batch_host(tmp_path, nodes, expected):
    run_script(tmp_path, "0", SLURMD_NODENAME="b", NODES=nodes)
    assert (tmp_path / "cancelled").exists() == expected


@pytest.mark.parametrize(("nodes", "expected"), [("a c", False), ("a", True)])
def test_last_task_of_a_failed_job_releases_its_nodes(tmp_path, nodes, expected):
    run_script(tmp_path, "1", SLURMD_NODENAME="b", NODES=nodes)
    assert (tmp_path / "cancelled").exists() == expected


def test_nodes_are_released_before_slurm_has_noticed_the_loss_of_the_batch_host(
    tmp_path, monkeypatch
):
    monkeypatch.setitem(PROGRAMS, "srun", f"kill -KILL $PPID; {PROGRAMS['srun']}")
    run_script(tmp_path, "0", SLURMD_NODENAME="b")
    assert (tmp_path / "cancelled").exists()


def run_without_batch_host(directory, monkeypatch, exit_code):
    """Slurm still lists the failed batch host b. Each `sleep` of a task counts as 5 s."""
    srun = "kill -KILL $PPID; sleep() { SECONDS=$((SECONDS + 5)); command sleep $1; }"
    monkeypatch.setitem(PROGRAMS, "srun", f"{srun}; export -f sleep; {PROGRAMS['srun']}")
    run_script(directory, exit_code, SLURMD_NODENAME="b", NODES="b a")


def test_failed_job_releases_its_nodes_while_slurm_lists_the_batch_host(tmp_path, monkeypatch):
    run_without_batch_host(tmp_path, monkeypatch, "1")
    assert (tmp_path / "cancelled").exists()


def test_failed_archive_copy_is_requeued_while_slurm_lists_the_batch_host(tmp_path, monkeypatch):
    log_finish_in_srun(tmp_path, monkeypatch)
    run_without_batch_host(tmp_path, monkeypatch, "75")
    assert (tmp_path / "requeued").exists()


def test_last_other_task_leaves_the_job_to_a_live_batch_host(tmp_path):
    run_script(tmp_path, "1", SLURMD_NODENAME="b", NODES="b a")
    assert not (tmp_path / "cancelled").exists()


def test_job_keeps_its_own_environment_variables(tmp_path, monkeypatch):
    monkeypatch.setitem(PROGRAMS, "stepmark", 'echo "$RESULT_FILE $RUN_DIRECTORY $HOSTS"')
    environment = {"RESULT_FILE": "score.txt", "RUN_DIRECTORY": "mine", "HOSTS": "db"}
    assert run_script(tmp_path, "0", **environment).stdout == "score.txt mine db\n"


def test_requeue_forbids_creation(tmp_path):
    arguments = ["--create", "--", "$x 'y'"]
    first = shlex.split(run_script(tmp_path, "0", *arguments).stdout)
    assert (first[0], first[-3:]) == ("none", arguments)
    assert run_script(tmp_path, "0", *arguments, SLURM_RESTART_COUNT="1").stdout.startswith("0 ")


def test_joining_node_stores_nothing_and_cannot_create_the_job(tmp_path):
    options = {"script": SCRIPT.with_name("slurm-join.sbatch"), "SLURMD_NODENAME": "d"}
    assert "runs/job/hosts is missing" in run_script(tmp_path, "0", **options).stderr
    run_script(tmp_path, "0")
    result = run_script(tmp_path, "0", "a.py:train", "--", "x y", TASK_EXIT_CODE="75", **options)
    own_options = [
        "--host",
        "d",
        "--dir",
        "runs/job/joined-1-0",
        "--no-storage",
        "a.py:train",
        "--",
    ]
    arguments = shlex.split(result.stdout.replace("$'a\\nb\\nc'", "HOSTS"))
    assert arguments == ["0", "node", "--join", "HOSTS", *own_options, "x y"]
    assert result.returncode == 75


def test_requeue_accepts_no_further_change(tmp_path):
    kept = ["--create", "--", "--allow-change", "a b"]
    arguments = ["a.py:train", "--allow-change", "code", "--allow-change=dataset"]
    arguments += ["--accept-bare-majority", "--accept-lost-output", *kept]
    for restart_count, expected in (("0", arguments), ("1", ["a.py:train", *kept])):
        output = run_script(tmp_path, "0", *arguments, SLURM_RESTART_COUNT=restart_count).stdout
        assert shlex.split(output)[-len(expected) :] == expected


@pytest.mark.parametrize(("seconds_left", "exit_code"), [(3600, 0), (-1, 1)])
def test_job_is_created_only_before_the_deadline(tmp_path, seconds_left, exit_code):
    machines = Machines(tmp_path)
    machines.environment["STEPMARK_CREATE_DEADLINE"] = str(int(time.time()) + seconds_left)
    machines.start(range(3), "--create")
    machines.wait(exit_code)
    assert ("their data is lost" in machines.read_logs()) == bool(exit_code)
