"""The agent adopts the processes that a job leaves behind."""

import os
import subprocess

from stepmark.protocol import process
from tests.cluster.harness import wait_until

BACKGROUND_JOB = """
import os, time

def train(worker):
    for _ in worker.steps({}, range(1)):
        os.system(f"sleep 0.1 & echo $! > {worker.args[0]}")
        while os.path.exists(worker.args[0]):
            time.sleep(0.05)
"""


def test_background_command_leaves_no_zombie_while_the_worker_runs(cluster, tmp_path):
    job_path, pid_path = tmp_path / "job.py", tmp_path / "pid"
    job_path.write_text(BACKGROUND_JOB)
    pid_path.touch()
    cluster.start(f"{job_path}:train", pid_path, workers=1, storage_nodes=3, step_timeout=600)
    pid = int(wait_until(pid_path.read_text, cluster.read_log))
    wait_until(lambda: not os.path.exists(f"/proc/{pid}"), cluster.read_log)
    pid_path.unlink()
    assert cluster.wait().read_events("failure") == []


def test_children_are_found_on_a_kernel_without_children_files(monkeypatch):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as child:
        expected = process.list_children(os.getpid())
        monkeypatch.setattr(process, "_HAS_CHILDREN_FILES", False)
        assert child.pid in expected
        assert sorted(process.list_children(os.getpid())) == sorted(expected)
