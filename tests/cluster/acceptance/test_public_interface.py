"""The worker's methods and the commands, used as a script that knows only the docs uses them."""

import functools
import itertools
import json
import os
import shutil
import signal
import stat
import subprocess
import threading
from pathlib import Path

import numpy as np
import pytest

from stepmark.reader.run_directory import LAUNCH_NAME
from tests.cluster.acceptance.support import (
    JOB_DIRECTORY,
    STEP_COUNT,
    list_descendants,
    wait_for_exits,
)
from tests.cluster.harness import COMMAND, TIMEOUT_SECONDS, wait_until


def test_collectives_arguments_requests_and_finish(job):
    args = ["--rate", "0.1", "two words"]
    options = {"target": "jobs.py:use_interface", "workers": 4, "checkpoint_seconds": 3600}
    job.run(*args, **options)
    output = job.cluster.read_output()
    entries = [json.loads(line) for line in output.splitlines()]
    assert [entry[:4] for entry in entries] == 4 * 7 * [[4, args, {"seed": 5}, [0, 10, 20, 30]]]
    steps = job.list_committed_steps()
    assert (steps[0], steps[-1]) == (3, 7)
    gradients, totals = (
        np.array([entry[index] for entry in entries], np.float32).reshape(4, -1) for index in (4, 5)
    )
    assert all(total.tobytes() == totals[0].tobytes() for total in totals)
    # Ranks arrive in another order at each step, yet one order of addition explains every sum.
    sums = [
        candidate
        for a, b, c, d in itertools.permutations(gradients)
        for candidate in ((a + b) + (c + d), functools.reduce(np.add, (a, b, c, d)))
    ]
    assert 0 < sum(np.array_equal(candidate, totals[0]) for candidate in sums) < len(sums) / 2

    job.run(*args, **options)  # finish() is part of the checkpoint.
    assert job.cluster.read_output() == output
    assert job.read_lines("totals") == 8 * [[28]]


def test_status_and_output_never_go_backwards(job, expected_output):
    job.hold_at("step-4")
    cluster = job.start(checkpoint_steps=3, spares=1, coordinators=2, storage_nodes=5)
    wait_until((cluster.run_dir / LAUNCH_NAME).exists, cluster.read_log)
    statuses = [json.loads(job.call("status", "--json").stdout)]
    is_done = threading.Event()

    def poll_status():
        while not is_done.wait(0.01):
            status = cluster.get_status()
            statuses.append(
                {"generation": status.generation, "committed_step": status.committed_step}
            )

    def kill_agent():
        os.kill(next(node["pid"] for node in nodes if node["rank"] == 0), signal.SIGKILL)

    def terminate_agent():
        os.killpg(next(node["pid"] for node in nodes if node["rank"] == 1), signal.SIGTERM)

    def kill_leader():
        os.kill(next(node["pid"] for node in nodes if node["leader"]), signal.SIGKILL)

    def wipe_storage_and_kill_leader():
        storage = next(node for node in nodes if node["role"] == "storage")
        os.kill(storage["pid"], signal.SIGSTOP)
        shutil.rmtree(storage["data_dir"])
        os.kill(storage["pid"], signal.SIGKILL)
        kill_leader()

    poller = threading.Thread(target=poll_status, daemon=True)
    poller.start()
    faults = (kill_agent, kill_leader, terminate_agent, wipe_storage_and_kill_leader)
    for step, inject_fault in zip((3, 6, 9, 12), faults, strict=True):
        job.wait_at_gate(step)
        cluster.wait_for_status(lambda s: len(s.nodes) == 11 and s.state == "running")
        status = job.read_json("status")
        nodes = status["nodes"]
        assert sorted(node["role"] for node in nodes) == (
            4 * ["agent"] + 2 * ["coordinator"] + 5 * ["storage"]
        )
        assert all(Path(node["data_dir"]).is_dir() for node in nodes)
        assert all(os.getpgid(node["pid"]) == node["pid"] for node in nodes)
        inject_fault()
        assert cluster.read_output(0) == b"".join(expected_output.splitlines(True)[:step])
        job.wait_at_gate(step, generation=status["generation"] + 1)
        job.hold_at(f"step-{step + 4}")
    job.hold_at(None)
    cluster.wait()
    assert poller.is_alive()
    is_done.set()
    poller.join()
    for field in ("generation", "committed_step"):
        values = [status[field] for status in statuses]
        assert values == sorted(values)
    lines = [line for line in cluster.read_log().splitlines() if not line.startswith("[")]
    first = next(index for index, line in enumerate(lines) if "generation" in line)
    generations = [int(line.partition("generation ")[2][:1]) for line in lines[first:]]
    assert generations == sorted(generations)
    assert cluster.read_output() == expected_output
    assert stat.S_IMODE((cluster.run_dir / "token").stat().st_mode) == 0o600


@pytest.mark.parametrize(("number", "exit_code"), [(signal.SIGINT, 130), (signal.SIGKILL, -9)])
def test_ended_launcher_leaves_nothing_behind(job, number, exit_code):
    job.run_until("step-4", 3, checkpoint_steps=3, workers=2)
    # Each of the 2 agents starts a standby a second after the first step.
    wait_until(lambda: len(list_descendants(job.cluster.process)) == 10)
    processes = list_descendants(job.cluster.process)
    token = (job.cluster.run_dir / "token").read_text()
    assert not any(token in " ".join(process.cmdline()) for process in processes)
    # The kernel frees anonymous memory files with their last process, unlike named ones.
    maps = "".join(Path(f"/proc/{process.pid}/maps").read_text() for process in processes)
    assert "/memfd:stepmark-snapshot" in maps
    assert "/dev/shm" not in maps
    os.killpg(job.cluster.find_node(rank=1).pid, signal.SIGSTOP)
    job.cluster.process.send_signal(number)
    assert "Traceback" not in job.cluster.wait(exit_code).read_log()
    wait_for_exits(processes)
    assert job.cluster.get_status().committed_step == 3


def test_short_steps_commit_every_multiple_even_with_a_closed_pipe(job):
    target = f"{JOB_DIRECTORY}/jobs.py:train"
    options = ["--workers", "1", "--storage-nodes", "3", "--checkpoint-steps", "15"]
    job.cluster.process = process = subprocess.Popen(
        [*COMMAND, "run", target, "--dir", job.cluster.run_dir, *options],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        env=os.environ | job.environment,
    )
    process.stdout.close()
    assert process.wait(TIMEOUT_SECONDS) == 0
    multiples, commits = range(15, 3 * STEP_COUNT + 1, 15), job.cluster.read_events("commit")
    steps = [commit["step"] for commit in commits]
    assert steps == [step for step in multiples if step in steps] and steps[-1] == multiples[-1]
    # The job waits 1 s for the previous commit, unless the commit before that one was slow.
    for skipped in set(multiples) - set(steps):
        latencies = [c["commit_latency_seconds"] for c in commits if c["step"] < skipped]
        assert max(latencies[-2:], default=0) > 0.5, f"step {skipped} is missing from {commits}"
