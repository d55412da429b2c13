"""`stepmark output --follow`, through a run directory and over the network."""

import os
import signal
import time
from contextlib import contextmanager

import pytest

from tests.cluster.acceptance.machines import Machines
from tests.cluster.acceptance.support import STEP_COUNT, WORKERS
from tests.cluster.harness import start_command, wait_until


@contextmanager
def follow_output(output_path, *options):
    process = start_command(["output", "--follow", *options], output_path)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def select_steps(output, start, end, ranks=range(WORKERS)):
    lines = output.splitlines(True)
    return b"".join(lines[rank * STEP_COUNT + step] for rank in ranks for step in range(start, end))


def wait_for_output(output_path, expected):
    wait_until(lambda: output_path.read_bytes() == expected, output_path.read_text)


def wait_for_exit_code(process):
    wait_until(lambda: process.poll() is not None)
    return process.returncode


def test_each_commit_is_written_once_until_the_job_is_killed(job, tmp_path, expected_output):
    output_path = tmp_path / "followed"
    pids = job.run_until("step-8", 5, checkpoint_steps=5)
    with follow_output(output_path, "--dir", job.cluster.run_dir) as follower:
        expected = select_steps(expected_output, 0, 5)
        wait_for_output(output_path, expected)
        generation = job.cluster.get_status().generation
        os.kill(pids[1], signal.SIGKILL)
        job.wait_at_gate(5, generation=generation + 1)
        job.hold_at("step-12")
        expected += select_steps(expected_output, 5, 10)
        wait_for_output(output_path, expected)
        job.kill_all()
        assert wait_for_exit_code(follower) == 0
    assert output_path.read_bytes() == expected


def pause_only_coordinator(machines):
    nodes = machines.wait_for_status(lambda status: status["has_readers"])["nodes"]
    [pid] = (node["pid"] for node in nodes if node["role"] == "coordinator")
    os.kill(pid, signal.SIGSTOP)
    time.sleep(4)
    os.kill(pid, signal.SIGCONT)
    machines.wait_for_status(lambda status: status["has_readers"])


@pytest.mark.parametrize("is_paused", [False, True], ids=["three coordinators", "one that pauses"])
def test_one_rank_is_followed_over_the_network_to_the_end(tmp_path, expected_output, is_paused):
    output_path, machines = tmp_path / "followed", Machines(tmp_path)
    options = ["--create", "--storage-nodes", 3, "--checkpoint-steps", 5]
    if is_paused:
        machines.connection_options[1] = machines.hosts[0]
        options += ["--coordinators", 1]  # Otherwise the leader appoints two more after 15 s.
    try:
        machines.hold_at("step-6")
        machines.start(range(3), *options)
        machines.wait_for_arrivals(describe=machines.read_logs)
        with follow_output(output_path, *machines.connection_options, "--rank", 1) as follower:
            wait_for_output(output_path, select_steps(expected_output, 0, 5, ranks=[1]))
            if is_paused:
                pause_only_coordinator(machines)
            machines.hold_at(None)
            assert wait_for_exit_code(follower) == 0, output_path.read_text()
        machines.wait(0)
    finally:
        machines.kill()
    assert output_path.read_bytes() == select_steps(expected_output, 0, STEP_COUNT, ranks=[1])
